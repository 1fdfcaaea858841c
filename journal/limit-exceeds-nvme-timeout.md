# A bandwidth limit made Linux's NVMe host fail writes

**Found by** a tester (a model). With a limit of 400 KB/s, an `fsync` of 100 MiB on ext4 got `EIO` after about 200 s.

**Cause.** A command waits for the limit without a bound. Linux resets the controller after 30 s, and fails a command after five retries.

**Fix.** The package's udev rule sets the timeout of Twinblock's namespaces to a day. The daemon has its own IO timeout, and the keep-alive
detects a lost one. Smaller queues were rejected, because a connected host keeps its depth when a limit is set. Starting a command early would break the limit.

**Test.** `test_command_that_waits_for_a_limit_outlasts_the_default_timeout`.

**Cost.** A host without the package must set `queue/io_timeout` itself. With `--keep-alive-tmo 0`, IO to a paused daemon now waits.
