# Long runs of release 1.0.0

## Separate machines

Release 1.0.0 passed both checkers on ten virtual machines, through partitions, pauses, power losses of all targets and the
replacement of a machine. `history check` covered a million operations, with up to 100 ms of clock tolerance.
[scale.md](../../docs/reference/scale.md) has the runs at full size.

## Soak

Release 1.0.0 passed `./scripts/test-soak --minutes 31` on 8 cores and tmpfs: 390 faults and 9.0 million checked operations, with
no IO error. No process grew by more than 0.3 MiB after the first third.
