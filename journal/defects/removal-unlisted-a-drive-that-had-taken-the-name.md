# `drive remove` unlisted a serving drive that had taken the removed one's name

**Found by** a tester, which is a model.

**Symptom.** Two drives of a running target were renamed, the second to the old name of the first. `drive remove` of the first deleted the entry of the second,
so the next restart lost that drive's copies and used the removed drive again.

**Cause.** The target reports the path at which it opened a drive. The command searched by UUID only if that path no longer existed.

**Fix.** The command reads the drive at the reported path, and keeps the entry if that is another drive of the target. If the target still has the removed drive open, the command
changes nothing and asks for a restart of the target. It does not read a `hung` drive, whose device that could keep open, so the mistake remains for those. Nobody ran that case.

**Wrong guess.** Deleting the right entry would be enough. But a reload releases no drive whose old path is listed, so the command timed out.
The first fix also omitted failed drives, which another tester found.

**Cost.** One restart of the target after such a pair of renames.

**Tests.** `test_removal_keeps_the_entry_of_a_drive_that_took_the_name_of_the_removed_one` and `…_of_a_failed_one` failed before the fix.
