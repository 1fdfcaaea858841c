# A salvage read only five drives

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** Five replacements took over in turn without finishing a copy, and the last complete copy was lost. The salvage marked
  every uncopied block as lost and exited with status 0, although the remaining drives proved them all.
- **Cause:** A group record had at most five replicas, which is the size of a client's fan-out. The planner omitted further sources.
- **Fix:** A salvage record lists every drive that may prove a block, and so does a map repair. The agent calls the sources one at a time.
  Clients ignore such a record, and wait for the next one as before. The command is refused while a target lacks this.
- **Test:** `test_salvage_connects_five_replacements`. The simulator's oracle no longer stops at five drives.
- **Cost:** One optional field in the registration.
