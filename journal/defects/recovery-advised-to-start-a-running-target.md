# A refused recovery advised to start a running target

**Found by** a developer, which is a model. It was a listed known issue.

**Symptom.** A formatted drive was still listed when the metadata was lost. The refusal said to start its target.

**Cause.** The message had one remedy for absent targets and for absent drives.

**Fix.** It names the running targets whose drives are missing. The refusal stays: the drives do not record that no group needs the absent one.

**Cost.** None.

**Test.** `test_recovery_without_a_formatted_drive_does_not_advise_to_start_its_running_target`, the former expected failure.
