# An upgraded export without a relay lost its name at a power loss

**Found by** a tester, which is a model. It was a regression from [the persistent restrictions](relayed-resend-after-a-reboot-replaced-newer-data.md).

**Symptom.** An export of release 1.2.0 had only a local QEMU. After the upgrade and a power loss it was `VOLUME~ID`, through all later reboots.

**Cause.** Earlier releases did not record whether an export has had a relay, so each inherited export counted as having had one.

**Fix.** After a planned restart, such an export counts as local if no possible relay is connected, and it has no interrupted client, NVMe host or abandoned write record. The
check is repeated for 5 s, because the peers of 1.1.0 are classified only then.

**What remains.** An upgrade by a crash, and a restriction that the earlier release has left, give no such evidence. They last until `--forget-nbd-clients`.

**Cost.** None.

**Test.** `test_upgraded_export_loses_its_name_at_a_power_loss_only_with_a_relay` in `tests/cluster/frontend/test_resend_after_reboot.py`.
