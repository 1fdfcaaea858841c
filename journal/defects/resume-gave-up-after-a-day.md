# A resume gave up after a day without a manager

**Found by** a tester, which is a model, by reading.

**Symptom.** The daemon crashed, and no manager answered for 24 hours. Its exports then failed for good, even with `--io-timeout never`.

**Cause.** The resume had that timeout, and any error of it counts as a refusal.

**Fix.** It has none. A stop of the daemon still ends it.

**Cost.** None.

**Test.** `test_export_resumes_after_a_day_without_a_manager`, which advances the daemon's clock.
