# A fault between a host's two Connect commands ended its reconnects

**Found by** a tester (a model), by reading. After a daemon crash between the admin and the IO Connect, the second got an error with Do Not Retry.
Linux 6.12 removes its controller at such a refusal. Only the refusal was reproduced, with a host in user space.

**Cause.** An unknown controller id counted as an invalid parameter.

**Fix.** For a working export, the daemon closes that connection, and the host starts again.

**Test.** `test_crash_between_the_connects_of_an_nvme_host_is_no_refusal`. **Cost.** A host with a wrong id gets no status.
