# An `attach --preempt` that had been ended still fenced the holder

**Found by** a tester (a model). The command was ended while the manager was down, and took effect when it returned.

**Cause.** The daemon ran a control request to its end, whether or not its connection had closed.

**Fix.** The wait for the manager is cancelled when the connection closes. A fence that a manager has already started completes.

**Test.** `test_interrupted_attach_preempts_nobody`. **Cost.** None.
