# A source's reboot during a salvage lost intact blocks

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** A salvage needed an earlier replacement to connect its sources. That drive's host rebooted meanwhile. The salvage
  continued by itself, and marked every block that it had not reached as lost.
- **Cause:** The second attempt checked the witness of each received interval again, and omitted the interval without waiting.
- **Fix:** It keeps the intervals of the interrupted salvage's record, as it already kept the other proofs. The source still has
  its install record, and therefore what it held when it was proven. A rolled-back source keeps none.
- **Test:** `test_salvage_keeps_the_proof_of_a_source_that_reboots`.
- **Cost:** None.
