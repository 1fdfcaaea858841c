# An encrypting format found its device busy

**Found by** a tester, which is a model.

**Symptom.** `drive format --encrypt --force` often failed with `EBUSY` after it had erased the device.

**Cause.** The thread of the discard owned the exclusive descriptor, and dropped it only after it had woken the loop. io_uring can also drop its reference late.

**Fix.** `run_on_thread` destroys its function before the wake-up. Each later step waits briefly for the claim.

**Cost.** None.

**Test.** `DetachedThreadDestroysItsCapturesBeforeTheCallerContinues` in `tests/unit/platform/uring/run_on_thread_test.cpp`.
