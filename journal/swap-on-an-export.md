# Swap on an export hangs the daemon

**Found by** a model, by reasoning, and shown in a Linux 6.12 guest.

**Symptom.** With swap on an `nbd-device`, a reclaim of the daemon's memory stopped all reads of the device.

**Cause.** The daemon needs its own swapped pages to serve their swap-in.

**Not fixed.** Locking its memory was not tried. The daemon and its sockets would still allocate memory for each write, and with a limit on locked memory
allocations would fail in plain use.

**Test.** `test_export_that_holds_swap_serves_after_memory_reclaim`, which is expected to fail.
