# `detach` removed a mounted device if its check failed

**Found by** a model, by reading. In a guest whose daemon could start no process, `detach` did not refuse a mounted device.

**Cause.** The device helper opens the device exclusively. Every error other than `EBUSY` counted as "unused", also a helper that had not run.

**Fix.** Only a successful open or a missing device counts as unused. Any other error refuses the detach, and names its cause and `--force`.

**Test.** `test_detach_is_refused_if_the_helper_cannot_check_a_mounted_device`. **Cost.** None.
