# A planned restart forgot the writes that a relay may forward late

**Found by** a tester, which is a model. It was a gap in [the fix for a late original](relay-forwarded-an-original-after-its-resend.md).

**Symptom.** A resend and a newer write completed on a relay's second connection. After `daemon restart`, the relay forwarded the original on its first one, and it replaced the newer block.

**Cause.** The notes of those writes were not in the saved state of a session.

**Fix.** They are now, with the session's count of new writes.

**Cost.** Up to 32 KiB of state for each relayed connection.

**Test.** `test_original_that_arrives_after_its_resend_replaces_no_later_write_after_a_restart` in `tests/cluster/frontend/test_relayed_write_order.py`, which the tester saw fail.
