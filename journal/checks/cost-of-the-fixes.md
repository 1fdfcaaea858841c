# What the fixes after 1.2.0 cost on the IO path

`bench/run --quick` on an otherwise idle 32-core AMD EPYC VM, alternating release 1.2.0 (`6ac7ffb5`) and `98c61c33`, with no warm-up. The runs are in order.
Later commits were not measured.

| | 1.2.0 | `98c61c33` |
|---|---|---|
| B3 unstriped, thousand IOPS | 598, 589, 588 | 563, 560, 593 |
| B3 two thirds full | 552, 545, 485 | 545, 407, 535 |
| B3 default striping | 220, 248, 239 | 236, 211, 236 |
| B4 p50, µs | 107, 102, 96 | 98, 107, 104 |
| B4 p99, µs | 377, 352, 311 | 2,490, 393, 410 |
| B4 p99.9, ms | 0.77, 4.0, 0.77 | 13.9, 1.8, 2.5 |
| B9 killed, ms | 115, 107, 78 | 109, 97, 105 |
| B9 frozen, ms | 859, 968, 846 | 873, 1,086, 934 |

The medians of B3 are 1 to 4% lower, with overlapping ranges. All three values of B4's p99 are above those of 1.2.0, and one is seven times as high. That is not traced,
and three runs of 8 s cannot separate it from the machine's noise.
