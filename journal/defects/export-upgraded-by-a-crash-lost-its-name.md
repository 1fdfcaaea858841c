# An export that was upgraded by a crash lost its name at a power loss

**Found by** a developer, which is a model, as the remainder of [the fix for a planned restart](upgraded-export-lost-its-name-at-a-power-loss.md).

**Symptom.** A daemon of release 1.2.0 with `--nbd-peers direct` was killed, and 1.3.0 resumed its export. After a later power loss, the export got a new name.

**Cause.** The state of 1.2.0 does not say whether a relay has connected, so the export counted as having had one.

**Fix.** `--nbd-peers direct` states that no peer of the socket is a relay. With it, the exports and restrictions of an earlier release count as local, unless an NVMe host is connected.

**What remains:** the default, `auto`. In one history the only client of 1.2.0 was a local QEMU. In the other, a remote QEMU behind socat was connected too. It had sent a write that had not
arrived, and is paused from the crash until after the reboot. Release 1.2.0 saves the same state in both, and no process sees a difference afterwards. Keeping the name lets that write land
in the second history. A wait has no end, and the record would have had to come from 1.2.0.

**Cost.** None.

**Tests.** In `tests/cluster/frontend/test_reboot_after_upgrade.py`, `test_export_with_only_direct_clients_keeps_its_name` was the expected failure. The new one has `auto`.
