# A server aborted at the thread limit

**Found by** a tester, which is a model.

**Symptom.** An unprivileged target under `prlimit --nproc=1` aborted with an uncaught `std::system_error`.

**Cause.** Threads that a process can do without have a handler. Those of its start had none, in the manager too.

**Fix.** The terminate handler turns that one error into a message and exit status 1.

**Rejected.** Catching it in `main` would unwind objects that the threads which have started still use.

**Cost.** None.

**Test.** `tests/cluster/platform/test_thread_limit.py`.
