# The program still reported version 1.0.0

**Found by** a tester (a model).

**Symptom.** `twinblock --version`, the status and the packages of commit 7ba0b0d said 1.0.0, so an operator could not see which processes
were upgraded.

**Cause.** The version in `CMakeLists.txt` was not raised with the formats.

**Fix.** It is 1.1.0. The upgrade tests now start from both earlier releases.

**Test.** `test_rolling_upgrade_fails_no_io` compares the versions in the status.

**A trap.** Drives of 7ba0b0d record their host's address, so an archive of them would have opened on the machine that made it and
waited for a confirmation on any other. The fixture was made with a synthetic address, and its test always confirms. A second test opens
such drives in place, without a command.

**Cost.** None.
