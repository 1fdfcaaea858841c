# Idle controller resets of a remote NVMe host failed its export

**Found by** a tester, which is a model.

**Symptom.** The export failed after 33 resets with nothing in flight, or after one that followed large deallocations.

**Cause.** Only a reused command id confirmed a remote host's completions, and Linux repeats one after 16 uses of its tag. So each lost queue left 128 commands, with one
record for each range, and the export failed at 65,536.

**Fix.** The daemon recognizes Linux by its command ids, and then takes a reused tag as evidence. A lost queue leaves only the last command of each tag. The limit is
now 1,048,576, twice what the full queues of a controller can hold. Evicting old records was rejected, because nothing shows that their resend is past.

**Test.** `test_reused_tag_of_a_linux_host_confirms_a_completion_through_a_proxy` in `tests/cluster/test_resend_evidence.py`.

**Cost.** About 200 MiB for an export at the limit. The records still accumulate: the tester's load now reaches the limit after about 8,000 resets, or 128 with its deallocations.
