# Retired groups kept their replicas

**Symptom.** A tester, which is a model, found this on real processes.
A volume was deleted, a forced recovery missed two targets, and both returned. Later `drive replace` could time out, and after a `target remove`
a recovery with all remaining targets asked for the removed one.

**Cause.** The recovery retires an unproven group without volumes with `is_missing`, so that an absent drive with data in it still proves the metadata stale.
`plan_epoch` gives such a group no epoch, so its replicas stay members. A drain ignores them, but a target's release of a drive and the next recovery do not.

**State.** Open, with no attempt. A fix must not reuse the group while a missed drive may return.

**Test.** `test_recovery_awaits_no_removed_target_after_a_forced_recovery_with_an_empty_group` is expected to fail.
