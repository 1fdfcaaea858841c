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
