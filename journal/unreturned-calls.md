# Calls that never returned in the simulator

## Problem

At commit 2dfe9f3, 11 of 300,000 seeds failed with "a request, attach or detach of a client does not return": 115016622,
117005702, 117008755 and 119005306, and with `--destroy-data` 100005926, 102007978, 102010654, 102015538, 106007672, 107012376
and 108000715.

The first guess was a confirmed preemption, which waits for its cancellation. Only one of the traces has such a wait. All 11 have
the same cause: a destroyed target leaves a volume that cannot be served, and a Linux NBD host has several connections and a
request timeout of 1 s. The daemon would fail the request after its IO timeout, but the host closes the connection first and
resends, once a second and without limit.

## Options

| Option | Result |
|---|---|
| Let a resend inherit the deadline of its first transmission | Rejected by argument. NBD does not identify a resend, so a new request could fail early, and a host that asked for retries would get errors. |
| Do not wait for the clients until the target is replaced | Used in 208e237. It also stopped checking that every other call returns while a volume is unavailable. |
| End the short timeout with the other faults | Rejected: it would hide a resend loop in a healthy cluster, like the one that an IOPS limit once caused. |
| Raise the hosts' timeout to Linux's default of 30 s only for that wait | Chosen. Every request must be answered by the daemon, and the 11 seeds pass. |
