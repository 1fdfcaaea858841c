# A recorder of the independent check missed its SIGTERM

**Symptom.** A developer, which is a model, saw the `resend` scenario fail: a recorder had not exited 120 s after SIGTERM.

**Cause.** The signal came just as the recorder had started its workers. Python runs a handler only in the main thread, which had begun a wait without a
timeout. With SIGTERM within 8 ms of the attach, 3 of 5,707 recorders continued their IO, and a second signal ended each.

**Wrong guess.** The library's new locks around `fork` and `exit` were the first suspect.

**Fix.** The main thread waits for 50 ms at a time. None of 18,493 recorders then missed the signal. That loop is no test of the repository.

**Cost.** The check's load, limits and assertions are unchanged.
