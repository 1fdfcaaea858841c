# The answer to the deletion prompt deleted a newer volume

**Found by** a tester, which is a model. While `volume delete` waited for its answer, the volume was deleted and its name reused.

**Cause.** The request named the volume only by name.

**Fix.** The command reads the volume's id before it asks. `credential revoke`, the only other prompt, already selected its serials first.

**Test.** `test_answer_on_a_terminal_deletes_no_later_volume_of_that_name`.

**Cost.** One query.
