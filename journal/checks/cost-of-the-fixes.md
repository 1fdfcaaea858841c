# What the fixes after 1.2.0 cost on the IO path

`bench/run --quick` on an otherwise idle 32-core AMD EPYC VM, alternating release 1.2.0 (`6ac7ffb5`) and a later commit, with no warm-up. The runs are in order.
`42f88005` adds space reservations, the targets' clocks in replies and the records of superseded writes.

| | 1.2.0 | `98c61c33` | 1.2.0, second series | `42f88005` |
|---|---|---|---|---|
| B3 unstriped, thousand IOPS | 598, 589, 588 | 563, 560, 593 | 546, 661, 570 | 732, 440, 585 |
| B3 two thirds full | 552, 545, 485 | 545, 407, 535 | 500, 594, 513 | 665, 396, 369 |
| B3 default striping | 220, 248, 239 | 236, 211, 236 | 219, 286, 244 | 269, 220, 125 |
| B4 p50, µs | 107, 102, 96 | 98, 107, 104 | 92, 115, 102 | 88, 131, 164 |
| B4 p99, µs | 377, 352, 311 | 2,490, 393, 410 | 311, 410, 352 | 328, 541, 3,015 |
| B4 p99.9, ms | 0.77, 4.0, 0.77 | 13.9, 1.8, 2.5 | 0.56, 1.4, 2.4 | 0.80, 2.8, 33.0 |
| B9 killed, ms | 115, 107, 78 | 109, 97, 105 | 112, 91, 94 | 121, 117, 168 |
| B9 frozen, ms | 859, 968, 846 | 873, 1,086, 934 | 991, 885, 846 | 969, 1,034, 1,061 |
| Wait for the host's cores, s | | | 8.5, 2.0, 1.1 | 0.5, 6.8, 29.3 |

In the first series, the medians of B3 are 1 to 4% lower, with overlapping ranges. In the second, the runs of `42f88005` get worse with the time that the VM waited for its host,
and the median of the full drives is 23% lower. B4's p99 is above that of the preceding 1.2.0 run in all six pairs, and B9's stall after a kill is higher in all three of the second series.
Neither is traced, and three runs cannot separate them from the machine's noise.

## Third series

| | 1.2.0 | `46de643b` |
|---|---|---|
| B3 unstriped, thousand IOPS | 549, 517, 504 | 520, 613, 610 |
| B3 two thirds full | 449, 564, 580 | 392, 495, 490 |
| B3 default striping | 247, 268, 240 | 217, 249, 247 |
| B4 p50, µs | 96, 109, 107 | 117, 104, 109 |
| B4 p99, µs | 328, 360, 360 | 418, 360, 385 |
| B4 p99.9, ms | 0.62, 0.69, 1.5 | 1.0, 0.69, 1.2 |
| B9 killed, ms | 85, 116, 82 | 147, 150, 149 |
| B9 frozen, ms | 992, 815, 827 | 1,279, 907, 1,173 |
| Wait for the host's cores, s | 4.5, 1.6, 0.5 | 3.3, 0.6, 1.3 |

The host was quiet. The stall after a kill is now higher in six of six pairs, so it is a cost of the fixes, which is not traced. The full drives are 12 to 16% slower in each pair.
