# Unity batches, and the schedule of CI on 8 cores

**Problem.** A release build of `src/` took 68 CPU minutes for 506 files, and the tests about 20 more. A cold CI took about 65 minutes on
8 cores without any sanitizer. Headers dominate: a file of 49 lines takes 7 s, of which 6 are includes.

## The build

| Option | Result | Chosen |
|---|---|---|
| CMake's batches of 16 files in list order, as the unit tests had | A new file shifts every later batch of its library. That misses the compiler cache, and can make two distant files clash. It needed a list of 60 exclusions. | No |
| Batches within a directory, selected by a hash of the file name | All targets in 31 CPU minutes, or 4 minutes of 8 cores. On 32 cores `twinblock` takes 77 s against 176, but the latter includes the installation of packages. | Yes |
| `-O0` for the unit tests' own sources | One batch takes 18 s instead of 38. | Yes |
| A development preset with less optimization | One batch of the manager: 24.3 s with `-O2`, 19.8 with `-O1`, 14.0 with `-O0`, and 11.4 to parse. A second build tree costs more than that saves. | No |
| Precompiled headers | 11 to 47% in an earlier trial, and they hold absolute paths. | No |

To find all clashes, each directory was parsed as one batch (`-DTWINBLOCK_BATCH_SIZE=1000`). About 45 names clashed. Five were not redefinitions but overloads
or hidden names, such as two functions `make_key`. All five failed to compile, but an overload could also be chosen silently, so file-local functions need
specific names.

The cost is that an edit of one file compiles its batch: 20 to 50 s instead of about 7.

A batch names its sources by absolute paths, so ccache's direct mode misses in another checkout. With `-ffile-prefix-map` the preprocessed text is equal, and
that mode hits.

IO is no slower. B3 in three alternating runs on 32 cores, in thousand IOPS:

| | ec11fdf1 | With batches |
|---|---|---|
| Unstriped | 520, 592, 565 | 586, 523, 619 |
| Full drives | 515, 464, 536 | 479, 487, 495 |
| Default placement | 245, 217, 252 | 232, 243, 243 |

**A wrong guess:** that removing the import of `admin.proto` from `peer_report.proto` frees the whole client. `ControlMessage` contains `AdminRequest`, so
`client/control` and `client/queues` still include it. `client/io`, `client/mirror` and `client/transport` do not.

## CI

One run at 62e9893f on 8 cores, with all builds nearly finished, took 41 minutes. The machine was busy for 262 CPU minutes. A cold run was not timed. Its builds add
about 200 CPU minutes, which projects to 66 minutes, against a goal of 55.

| Step | Priority | Elapsed, s | CPU, s | Its cold build, CPU minutes |
|---|---|---|---|---|
| `unit` | Normal | 74 | 443 | 31, at an earlier commit |
| `cluster` | Normal | 985 | 1,797 | 95 for five earlier releases, on a busy machine |
| `independent` | Normal | 492 | 675 | |
| `simulation` | Idle | 675 | 2,412 | Not measured |
| `lint` | Idle | 485 | 1,832 | |
| `asan`, simulated time | Idle | 762 | 3,452 | 46, with the fuzzers |
| `model` | Idle | 124 | 869 | |
| `fuzz` | Idle | 28 | 144 | |
| `asan`, real time | Alone | 34 | 177 | |
| `tsan` | Alone | 34 | 107 | 22 |
| `exclusive`; `scale` | Alone | 38; 131 | 49; 101 | |

The CPU time of a step omits the servers that `cluster up` detaches.

What stands in the way:

- The four releases before 1.3.0 take 69 CPU minutes to build.
- `StoreCrashProperty` takes 7 minutes under ASan, and ran alone for 5 of them. It should start first.

What failed:

- **`-O0` for the store's tests.** That property test then took over 200 s instead of 58, so they have `-O1`.
- **All sanitized cluster tests under TSan on 8 cores.** Beside a build, `test_fio_verifies_mixed_sizes_on_several_connections` wrote 5 MB/s, and its requests timed out on two
  media. TSan reported nothing, and 1.3.0 was not run for comparison. These tests remain outside CI, in `scripts/test --long`.
- **A merge check for each of seven concurrent branches.** Each changed a widely included header, so each check rebuilt two trees on one core's share. One check of the merged batch replaced them.
  The check has not been timed alone.
