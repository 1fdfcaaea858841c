# A child deadlocked if another thread was opening a node during the fork

A tester, a model, forked children while two threads opened and closed nodes. About one child in 200 hung in `twinblock_open_node`, on
a lock of OpenSSL.

**Cause.** `fork` paused only the running loops of the library's own threads. A node uses OpenSSL before its loop starts and after it ends,
and a node with `TWINBLOCK_THREADING_CALLER` was never paused.

**Fix.** `fork` waits for every open and close in progress, and pauses a node of either kind. The tester showed only the first case; the second is from
reading.

**What failed.** The first test had two threads and one child at a time, and passed without the fix. With six threads and four children it
fails 3 of 3 runs. The first fix rebuilt a locked mutex in the child, which ThreadSanitizer reported; the child now gets a new state.

**Cost.** A node on the caller's thread takes an uncontended mutex for each submit, poll and callback. A fork can wait a few milliseconds for an open.

**Tests.** `ChildrenForkedBesideOpeningThreadsOpenNodes`. `ForkDoesNotWaitForThePollOfAnotherThread` guards the new pause.
