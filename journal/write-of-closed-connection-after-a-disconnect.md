# A write of a closed connection replaced that of a client that had disconnected

**Found by** a tester, which is a model, on real processes.

**Symptom.** On an exclusive export, connection 1 sent A and closed while the daemon was not reading it. Connection 2 wrote B, got its reply and ended.
The daemon then applied A, in about half of 300 rounds with no fault.

**Cause.** The [check for a hang-up](write-of-closed-connection.md) was skipped on the only session of an export, also if another had come and gone.

**Fix.** It is skipped only while the export has never had a second session, and never for a session that a planned restart has restored.

**Test.** `ResendTest.WriteOfAClosedConnectionDoesNotReplaceThatOfAnEndedOne`.

**Cost.** One system call for each write of a socket client, once the export has had a second connection or a planned restart. It does not show in fio's 4 KiB writes over NBD.
In four alternating runs on tmpfs, depth 32 gave 49,700 to 53,800 IOPS against 47,000 to 48,900 at commit 7ba0b0d, and depth 1 gave 6,400 to 8,700 against 6,900 to 8,500.
