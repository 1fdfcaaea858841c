# One device's pending resize blocked the detach of others

**Found by** a tester (a model), with a throttled `nbd-device` on Linux 6.12.

**Cause.** All exports shared one scope of resize tasks, and a removal waited for all of it.

**Fix.** Each export has its own.

**Test.** `test_pending_resize_of_one_device_does_not_delay_the_detach_of_another`. **Cost.** None.
