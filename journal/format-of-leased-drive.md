# `drive format --force` formatted a drive that another target had open

**Found by** a tester, which is a model. With one target's configuration and a second path to the drive of another running target, the command
destroyed that copy and exited with status 0. Release 7ba0b0d does the same.

**Cause**, from the code. The command checks only the drives of its own configuration. Only a target acquires a `LeasedDrive`.

**Fix.** If a target has ever leased the drive, the command writes a takeover request, and refuses if an owner erases it within 3 s.

**Cost.** Such a format takes 3 s longer. An owner that is paused for that long, or runs an earlier release, is not detected.

**Test.** `test_format_refuses_a_second_path_to_the_drive_of_another_target`.
