# An interrupted NVMe reconnect was refused for good

**Found by** a tester, which is a model, by reading.

**Symptom.** If a controller ended between its admin Connect and an IO Connect, as by a cut beyond its keep-alive timeout, the refusal had Do Not Retry.
Linux 6.12 removes a controller at such a refusal, which fails its IO. Only the status was reproduced, with a host in user space.

**Cause.** Every failed command got that bit.

**Fix.** The refusal of an IO queue lacks it. An ended export still refuses the admin queue with it.

**Test.** `tests/cluster/test_nvme_reconnect.py`.

**Cost.** None.
