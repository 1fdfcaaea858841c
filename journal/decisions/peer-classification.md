# Classifying a peer once

## Problem

A finished fio and a relay that has dropped a reply look the same to the daemon: a write, a read of its reply, and a close. Then come a read,
another write, and the first write again. Release 1.1.0 told them apart with 11 kinds of peers, guessed from `/proc` before each write. Each fix
found another counterexample: a fork after the connect, a child after `setsid`, a relay on a terminal. The inspection also stalled all exports for
18 s when one process had 600 connections.

## Options

The results are a prototype's, with stock programs and a model of two requests (34,000 to 194,000 states for each kind of peer).

| Option | Result |
|---|---|
| Trust only reused cookies and `NBD_CMD_DISC` | fio and nbdsh get `EIO` for the patterns 1, 2, 1, with no fault. |
| Trust every peer's read, and no exit | QEMU behind socat or nbdkit gets wrong data. fio gets `EIO` after a killed run. |
| Hold an overwrite until there is evidence | An idle client sends none. |
| Fence at an unclean close | fio always closes so. |
| One-time export names | They break the URI. |
| No multi-connection | Separate clients race too. |
| A process that keeps the sockets | It can die with the daemon. |
| Trust known implementations, and any other program on an exclusive export | The prototype. A hidden relay still gave wrong data unless the operator declared it. |
| Trust only known implementations: QEMU, libnbd and Linux | Chosen. |

The cost is an error: any other program that omits `NBD_CMD_DISC` can fail a later equal write, and renames the next export. `--nbd-peers direct`
is the operator's statement against that. No further heuristic will be added.

A server such as qemu-nbd stays outside the promise. It shows A, B, A on a plain file too, and its client's resend consists of the same requests as the
restore of an image. A new export name does not help, because the old client selects the server's name.

## Failures

| Finding | Fix |
|---|---|
| QEMU gets a reset, socat or nbdkit keeps the half-open connection, and the resend replaces newer data. Release 1.1.0 has this bug. | A relay's connection counts as lost for each one that opened after its last request. |
| By reading: one request that the relay delays until after the reconnect defeats that rule. | Each record applies to the relayed connections that opened after it, whatever follows on its own. |
| The prototype's `--nbd-peers relay` trusted nbdkit's `NBD_CMD_DISC`, and returned wrong data. | nbdkit is recognized under that option too. |
| The prototype classified after the handshake, so a peer's exit raced the inspection and a test was flaky. | The last reply of the handshake waits for the result. |
| The prototype compared only equal ranges with a half-open connection, but Linux merges requests. | It compares contained ranges. |
| A paused daemon executed an NVMe write after the keep-alive deadline, because an unread Keep Alive renewed it. | The deadline is fixed at the timeout plus 4 s, and checked before each command and transmission. |

## Sector size

Linux splits a direct write from an unaligned buffer at sector boundaries, so only 4,096-byte sectors keep a block atomic. They are now the default.
The senders apply it, because the commands of 1.1.0 send 0 for an explicit 512. A program that was built with the header of 1.1.0 gets the new default
too: keeping 512 for it would keep the torn blocks, and `volume update --sector-size` is the way back.

## Several connections behind a relay

Linux resends on another open connection after a timeout. If a relay hides the close of the first, the daemon sees what a client without any fault can
send: A on one connection, a read, B, and A on the other.

| Option | Result |
|---|---|
| Count every unconfirmed write of another relayed connection as lost | Fault-free clients get `EIO`. A planned restart did this by mistake, and 64 of 80 recorders failed discards. |
| Wait for evidence from the first connection | An idle client sends none. |
| **Do not offer `NBD_FLAG_CAN_MULTI_CONN` to a possible relay of a writable export** | Linux refuses a second connection without the flag, and QEMU uses one. `nbdcopy` behind a relay loses its parallel connections. |

The prototype had rejected the last option because separate clients race too. But separate clients do not resend each other's writes.

## Relays that release 1.1.0 missed

That release recorded the idle exit of an unknown relay like that of fio. An upgrade step that asked operators to stop such clients was no fix. Renaming every
inherited export would break each fixed URI. The daemon now renames only those for which 1.1.0 recorded a close without `NBD_CMD_DISC`.
