# A hung disk kept a renumbered encrypted drive locked

**Found by** a tester, which is a model. It was a regression of [the wait for a hung original](unlock-opened-a-copy-while-the-original-was-absent.md).

**Symptom.** A drive without a hardware id had another device name, and a hung disk had its former one. It stayed locked, also with `--accept-new-device`.

**Cause.** The unlock waited for the recorded path in every case.

**Fix.** That option now ends the wait, and the error names it. Without it the wait stays: a hung original beside its copy looks the same, and opening the copy would overwrite it.

**Cost.** That drive needs the command, or an answer of the hung disk.

**Test.** `test_operator_can_open_a_renumbered_drive_whose_recorded_path_is_hung`.
