# Large reads

**Problem.** 1 MiB sequential reads (B11) reached 1.5 times Vitastor's rate, against a goal of 2.

**Setup.** 8 targets of one shard on allocated tmpfs files, on the 32-core VM. "8 x 4" is 8 clients at depth 4. One
configuration varied between 4,900 and 10,200 MiB/s from run to run, so separate runs showed nothing. A temporary build read its
switches from shared memory, and a script changed them in random order every 30 to 65 ms within one run. Each ratio is the
geometric mean of 11 to 48 rounds, with its standard error.

## Profile

| Percent of the thread | |
|---|---|
| Client at 4 x 8, saturated | `recv` 28, the benchmark's check of the data 20, its own three copies 19, `send` 13, CRC 7 |
| Target at 8 x 4 | `pread` 24, `send` 25, CRC 4, idle about 40 |

At 8 x 4 no thread seemed saturated. But one target was 84% busy and the others 52 to 68%, although all read the same number
of bytes: its virtual core was slower. A scan is striped evenly, so the window of every client filled up with that
target's chunks.

## Changes

| Change, each by itself | 4 x 8 | 8 x 4 | Kept |
|---|---|---|---|
| Read 64 KiB or more from the in-sync replica with the fewest outstanding calls | 1.15 ± 0.11; 1.08 ± 0.04 | 1.38 ± 0.10; 1.39 ± 0.07 | Yes |
| Copy a reply straight to the caller's buffer | 1.10 ± 0.05; 0.92 ± 0.05 | 0.97 ± 0.11; 1.01 ± 0.04 | No |
| The target verifies and sends one read before it starts the next | 1.11 ± 0.10; 0.93 ± 0.05 | 1.06 ± 0.07; 1.01 ± 0.04 | No |
| The same, and the first reads of a loop iteration do not suspend | 1.10 ± 0.07; 0.91 ± 0.04 | 1.10 ± 0.07; 1.07 ± 0.04 | No |
| A window of 32 chunks instead of 16 | 1.06 ± 0.07 | 0.96 ± 0.08 | No |
| A window of 8 | 1.02 ± 0.03 | 0.99 ± 0.03 | No |
| Prefetch in the check of the data | 1.01 ± 0.03 | 1.00 ± 0.03 | No |
| Together: direct copy with non-temporal stores, that prefetch, and the target's two changes | 1.10 ± 0.02 | 1.04 ± 0.03 | No |
| As a control: no check of the data | 1.24 ± 0.04 | 1.02 ± 0.03 | No |

Two figures are two runs. The second run, and the last four rows, have the first change on both sides of the other ratios.

The benchmark's check now uses explicit vectors. In a test program it takes 31 µs per MiB instead of 107 from the L3 cache,
and 60 instead of 137 from memory. AVX2 made it 19 and 58, which was not worth a dispatch. Its gain within the benchmark was
below the noise of separate runs, and it still takes 16% of a client.

- Wrong guess: that the copies were the cost. The copy into the view has a cached source and destination, and takes 4%. The
  expensive one is the first touch of the caller's buffer, which no variant avoids.
- Wrong guess: that the target copies each reply to its send queue. It does so only when the socket is full.
- Small reads keep their fixed replica, so that the caches of the two drives hold different blocks.
- Writes need both replicas, so they cannot avoid a slow target. They were not changed.

The rejected variants are in `experiments/large-reads`.

## Result

Three alternating rounds, in MiB/s. `read_floor` only calls `pread`, `send` and `recv`, with the same threads, chunk size and window.

| Round | Twinblock, 8 x 4 | `read_floor` | Vitastor at its better shape, 4 x 8 |
|---|---|---|---|
| 1 | 11,373 | 12,381 | 6,046 |
| 2 | 11,612 | 13,795 | 5,018 |
| 3 | 9,645 | 9,325 | 5,171 |

So the rate is 1.87 to 2.31 times Vitastor's, and 84 to 103% of `read_floor`'s. An earlier comparison that did not
alternate, with runs of 1 s and emulated guests on other cores, gave only 8,275 to 9,857 against 5,762 (5,060 to 6,265).
