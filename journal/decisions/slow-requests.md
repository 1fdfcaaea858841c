# Slow requests

## Problem

A target was paused for 300 ms, and a write took 308 ms. No process logged it, and `top` gave that target a p99 of 409 µs, because a target times a
request only from its receipt.

## Options

| Option | Verdict |
|---|---|
| Targets keep their slow requests | They cannot see a pause, their socket, the network or a request that never arrives. |
| Both sides keep traces, which the leader joins by request id | Each side would have to keep the requests that only the other finds slow. |
| **The reply carries the target's two stages, and the node keeps the request** | Chosen. It uses 8 reserved bytes, and the clock readings that both sides already take. |

A node compares each reply's age with 500 µs and each request's latency with 1 ms, and does nothing more below them. In an overloaded run, where
most requests exceeded both, the two recording functions took 1.3% and 1.8% of the client's CPU in two profiles. The cost without slow requests was not measured.

The list keeps the slowest requests and not the latest ones, because a busy node would replace the evidence of a stall within a second. So a
failover hides the lesser delays of its nodes for five minutes.

## First use

At one fifth of the full-size benchmark, on a busy machine, the slowest 4 KiB writes took 113 to 129 ms. At most 0.3 ms of that was in the store, and none
in the drive's queue. They waited in the sockets of a saturated shard, and for further round trips.
