# The repetition of an interrupted encrypting format left plain text

**Found by** a tester, which is a model, as a lead.

**Symptom.** `drive format --encrypt --force` was killed while it zeroed the device. The same command without `--force` then succeeded, and the old data stayed readable.

**Cause.** The first step zeroed the start of the device, so it looked blank if its last MiB was unused. A blank device is not zeroed.

**Fix.** The first block has a marker until the LUKS2 header replaces it, so the repetition needs `--force`.

**Cost.** None.

**Test.** `test_repetition_of_an_interrupted_format_leaves_no_plain_text` in `tests/guest/test_encrypted_drive_faults.py`.
