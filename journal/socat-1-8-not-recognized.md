# socat 1.8 was not recognized as a proxy

**Found by** a tester, which is a model, on real processes.

**Symptom.** A reply was lost behind `socat - UNIX-CONNECT:SOCKET` on an exclusive export. The resend replaced newer data: reads returned A, B, A.

**Cause.** The daemon knows socat by the name of its executable, which is `socat1` since version 1.8. Without a listener, it counted as a client.

**Fix.** Both names count.

**Test.** `test_resend_through_socat_without_a_listener_replaces_no_write` runs a renamed copy of the installed version.

**Cost.** None.
