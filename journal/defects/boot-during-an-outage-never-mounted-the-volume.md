# A node that booted during an outage never mounted its volume

**Found by** a tester, which is a model.

**Symptom.** Both replicas of a volume's first blocks were down. `attach --wait` succeeded, udev's probe failed, and the mount waited for the label's link for ever.

**Cause.** An attach needs no serving group, and nothing probes a device again.

**Fix.** With `--wait`, the daemon reads one block of each group before it creates the export. After 10 s it detaches, and the command retries. Waiting in the daemon instead
would block a planned restart.

**What remains.** An outage that begins between that check and udev's probe has the same effect. `udevadm trigger` ends it.

**Cost.** A volume with an unavailable group can be attached only without `--wait`.

**Test.** `test_attach_with_wait_succeeds_only_once_every_group_serves` in `tests/cluster/frontend/test_unavailable_groups.py`.
