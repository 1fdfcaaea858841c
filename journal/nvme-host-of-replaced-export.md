# An NVMe host of a replaced export made `detach` refuse

**Found by** a tester (a model). `attach` replaced a fenced export. The only host of the new export shut down, and `detach` was refused.

**Cause.** A regression of the [tracking of each host](detach-with-reconnecting-nvme-host.md). The replacement reset the saved record, but
kept the hosts in memory.

**Fix.** It clears both. The old hosts cannot reach the new export, which has another NQN.

**Test.** `test_nvme_host_of_a_replaced_export_does_not_prevent_a_detach`. **Cost.** None.
