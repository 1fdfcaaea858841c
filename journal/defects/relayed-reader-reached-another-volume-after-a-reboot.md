# A relayed reader reached another volume after a reboot

**Found by** a tester, which is a model, in an attack on [the persistent restrictions](relayed-resend-after-a-reboot-replaced-newer-data.md).

**Symptom.** A remote QEMU read a read-only export through socat. After a reboot of the daemon's machine, its name selected another volume, whose data QEMU read without an error.

**Cause.** The persistent file kept only the restrictions that prevent writes. One that binds a name to its volume was lost with `/run`.

**Fix.** It keeps every restriction that a possible relay has left, and those of the running read-only exports.

**Cost.** A read-only export with a relay also writes that file.

**Test.** `test_reader_behind_a_relay_reaches_no_other_volume_after_a_power_loss` in `tests/cluster/frontend/test_resend_after_reboot.py`.
