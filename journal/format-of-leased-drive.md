# `drive format --force` formats a drive that another target has open

**Found by** a tester, which is a model. With one target's configuration and a second path to the drive of another running target, the command
destroyed that copy and exited with status 0. Release 7ba0b0d does the same.

**Cause**, from the code. The command checks only the drives of its own configuration. Only a target acquires a `LeasedDrive`.

**Not fixed.** No fix was tried.

**Test.** `test_format_refuses_a_second_path_to_the_drive_of_another_target` is expected to fail.
