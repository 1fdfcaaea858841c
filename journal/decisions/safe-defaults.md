# Safe defaults, and checks that can fail

Release 1.0.0 had several defaults that destroyed or exposed data, and two checks that could not fail.

## Commands that overwrite

Every command that writes to a path or a volume was read for this fault.

| Command | 1.0.0 | Now |
|---|---|---|
| `history record` | Overwrote any volume, and with `--preempt` fenced its user first | Attaches read-only first, and refuses data that no recorder wrote |
| `history record --ready-file`, `bench --ready-file` | Truncated any file | Keeps the content; refuses a file that is not an earlier ready file |
| `drive format`, `add`, `replace` | Took 128 KiB of zeros for a blank drive, which misses RAID metadata at the end | Requires zeros in the first and the last MiB |
| `bench`, `credential issue`, `cluster init`, `cluster up`, `serve --nbd`, `--output` | Already refused | |

Options for the recorder:

- Reading only the working set misses a volume whose data lies elsewhere, and zeros inside a file system are data too.
- Reading the whole volume takes over an hour for an empty one of 2 TB.
- A mark on the volume would break the documented `volume create`, then `history record`.
- Chosen: list the blocks that have data from the targets' metadata, and read those until 256 sectors have shown a recorder's
  pattern. The pattern depends on the volume id and the address, so a copy of a recorded volume is refused too.

## Numbers

CLI11 converts with `strtoull(text, &end, 0)`: `010` was 8, `-1` and any overflow were 2^64 - 1, and an empty value was 0,
which removes a limit. One pass over all registered options now adds a decimal conversion, so a new option cannot forget it.

## Local users and NVMe/TCP

The filter looked up a socket's owner only if the peer's address was a loopback address, and a local user can bind any
address of the machine. Trying to bind the peer's address would take every host for local under `ip_nonlocal_bind`, and the
list of interface addresses misses local routes. The filter now asks the kernel for the route, and treats everything but a
unicast route as local.

## Clock tolerance

Both checkers widened every interval by the tolerance, also between two requests of one client. 30 ms hid 80 of 498
violating histories.

- The independent checker searches the exact partial order: no tolerance within a host, the given one between hosts.
- The search of `history check` depends on an interval order for its pruning. It therefore checks each block once with the
  tolerance everywhere, and once on the clock of each host, with that host's intervals exact. It can miss only a violation that
  needs the exact order of two hosts at once and lies within the tolerance.
- Both subtract measured offsets first, so the tolerance need cover only the error of that measurement.

## Power loss

No test noticed the removal of `RWF_DSYNC`. `test_power_loss.py` puts the drives on loop devices over nbdkit's write-back cache,
and kills nbdkit. With the flag removed, its three variants reported 290, 68 and 68 violating blocks.

The first version of the test moved a drive that was formatted with 512-byte writes to a device with 4 KiB sectors, and no group
served. The test now formats on the device.
