# A recovery on a backup revived a removed target

**Symptom.** A tester, which is a model, found this on real processes.
After a backup, one drive moved to another target, and its former target was drained and removed. After a site reboot and a recovery on that backup,
the cluster waited for the removed target until `cluster confirm-drives`.

**Cause**, from reading. `add_drives` keeps the backup's target of a drive that still exists, and ignores its newer owner in the target list.

**State.** Open, with no attempt and no test.
