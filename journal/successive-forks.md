# Successive forks stopped the library's event loop

**Found by** a tester, which is a model. A program forked workers for 12 s, and its shared attachment fenced itself. It was a regression from
the pause of the loop around a fork.

**Cause.** The loop waited on a flag that the next fork set again before the loop's thread had woken.

**Fix.** Each pause waits for its own end, and a fork begins only after the loop has left the previous pause.

**Test.** `IoContinuesDuringSuccessiveForks`.

**Cost.** A fork waits for one wake-up of the loop's thread.
