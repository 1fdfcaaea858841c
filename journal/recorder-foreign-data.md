# The recorder overwrote an application's data

A tester, a model, recorded on a volume, let an application write 2 MiB behind the recorded blocks, and recorded again. Half of the
application's blocks were overwritten.

**Cause.** The check for foreign data accepted a volume after 256 sectors of recorders.

**Fix.** It reads every block that has data, in runs of up to 128 KiB.

**Cost.** The start of a recording takes time in proportion to the volume's data. An application that starts to write after the
check is still not noticed.

**Test.** `test_recorder_refuses_foreign_data_behind_recorded_data`.
