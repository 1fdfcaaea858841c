# A second process of one target bypassed the lease of a drive

## Symptom

A tester, which is a model, showed it on real processes.
The process had the target's credential, another `RUNTIME_DIRECTORY` and a second path to the drive. It overwrote the owner's log.

## Cause

The [lease](second-path-overwrites-log.md) identified an owner by its name and host. The second process could not see the owner's
lock, so it opened the drive as after a restart.

## Fix

The owner's identity includes the device and inode of its lock directory. A process with another directory requests a takeover,
which a running owner refuses.

## Tests

`test_second_process_of_a_target_with_other_host_locks_is_refused`.

## Cost and limits

A start with a new lock directory, as after a reboot or in a new container, can take 3 s longer. Two processes with one name are
still not distinguished if neither has a lock directory, or if their hosts have equal IDs and equal device and inode numbers.
