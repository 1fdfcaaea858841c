# The duration of `scripts/test`

With cold caches on 32 cores the steps took about 22 minutes in sequence. The aim is 15, without fewer checks.

| Change | Effect |
|---|---|
| clang-tidy 22, which does not match inside system headers | 1,590 CPU seconds for all files. Version 19 took about 5 minutes of 32 cores, and 20 to 34 s for a file that now takes 7. Five checks that are new in 22 flag intended code and are off. |
| Lint, model, simulation, fuzzing and the sanitizer builds run beside the guest tests, under `SCHED_IDLE` | The guests mostly wait for one emulated core each. None of these steps asserts a duration. |
| The independent check runs beside the sanitized cluster tests | Both assert only the 10 s stall. |
| Slow cluster tests start first, and workers take one test at a time | The tests sum to 1,270 s. Nine of 55 s each were adjacent and near the end, so the default scheduler gave several to one worker. |
| TSan builds only the four programs that its tests run | Its unit tests were built and never run. |
| `CCACHE_BASEDIR` | A second checkout on a machine compiles nothing again. |

Rejected:

- **Precompiled headers.** `-ftime-trace` on five files of the ASan build put 15 to 40% in parsing headers, and 46 to 72%
  in the back end. A precompiled header holds absolute paths, so checkouts could no longer share the compiler cache.
- **Unity builds.** Files reuse names in anonymous namespaces, such as `kRegistration`.
- **More cluster workers.** The tests that enforce a 0.5 s stall would have less margin.

## Races found by reading the cluster tests

- The package test enters a new mount namespace, which copied the ext4 mounts of tests running beside it. Their `umount`
  then left the file system mounted, before their `fsck`. Each worker now has its own mount namespace.
- Three assertions read a counter or a flag that arrives with a later heartbeat or reply. They now wait for it.
- The teardown asserted that a process was still running when it killed it.

## A clean root

debootstrap configures only the main suite, and the guest's 6.12 kernel is only in the security suite, so the guest step
could not have passed there. `scripts/install-packages` now adds that suite if it is missing.
