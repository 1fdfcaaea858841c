# A replica with a damaged map page took old data from a restored mirror

## Symptom

The simulator found it, and its injector was then changed to avoid the case. A tester, which is a model, showed it on real
processes: an acknowledged block read as its previous content, with no command.

## Cause

A merge of all members needed no proof, because any intact one supplies what the others lost. One with a damaged map page does
not.

## Fix

Such a member does not count towards that merge, so the others need a witness or a confirmation. A target that finds the damage
during a merge with an unproven member stops and reports it, before that member can complete.

The injector's exclusion is gone, and a damaged map no longer counts towards the excluded case. The new fault
`map_rot_and_rollback` fails 2 of 3,000 seeds without the fix. The existing faults failed none of 10,000.

## Rejected

Waiting only if the damaged member has a witness. No power loss explains the damage without one either.

## Test

`test_replica_with_a_damaged_map_page_takes_no_data_from_an_unproven_mirror`. `NewLeaderRestartsAMergeWithADamagedReplica` now
expects the wait, and confirms the drives before its other checks.

## Cost

A damaged map page together with a power loss of all mirrors needs `cluster confirm-drives`.
