# A detach that empty metadata refused left its attachment

**Found by** a tester, which is a model. After the metadata recovery, the volume was still attached to a node that had given it up.

**Cause.** The manager answered "not found" for an attachment id that it had not issued, and a node repeats a detach only after a timeout or
"unavailable".

**Fix.** It answers "unavailable", so nodes of earlier releases repeat it too.

**Test.** `test_refused_detach_completes_after_the_recovery`.

**Cost.** If the metadata is never recovered, the node repeats the request until that id is issued again.
