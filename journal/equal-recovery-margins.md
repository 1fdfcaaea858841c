# Two forced recoveries issued the same epoch

- **Found by:** The simulator, in seed 10600193612 at 0fde1719 and e9f080de. It was not run on real processes.
- **Symptom:** Epoch 24424 had two active records (E1). The run reported no wrong read.
- **Cause:** After the first recovery, epochs 24421 to 24425 were issued. The second was forced without their members, and its only replica still had epoch 3.
  Both thus started from the same number, and added one of 16,384 random margins. The two draws differed by 3.
- **Not fixed:** The second recovery has the same input whether or not the first took place, so it cannot know which numbers are used. The chance is about the
  number of epochs on both sides in 16,384. A wider margin only lowers it, and leaves fewer than the 480 recoveries that the epoch's range allows.
  A margin from the clock repeats too, within that range.
- **Effect:** The second record starts a branch with a random 64-bit id, so a drive of the first counts as diverged if it returns (M5).
- **Test:** `KnownIssueOfRepeatedRecovery` is expected to fail. It repeats a recovery from one image until an epoch repeats.
