# A crash lost the audit entry of an acknowledged change

**Found by** a developer, which is a model. It was a listed known issue.

**Symptom.** A manager that crashed just after a reply left no entry for that change.

**Cause.** The entry was written in the background, after the reply.

**Fix.** The reply to an administrative change waits for the write. A change without a reply is resent, and the next leader records it.

**Remainder.** The reply to an attach with `--preempt` does not wait, because it must keep its order among the messages to its node. Nor does one whose term
ends, such as that of a metadata recovery. A crash during a change whose sender does not resend it leaves no entry.

**Cost.** One synchronous write for each change, shared by concurrent ones. The wait ends when a write has taken 5 s, so that a hung disk blocks no fence.

**Test.** `test_reply_to_a_change_waits_for_its_audit_entry_but_not_for_a_hung_disk`, which failed without the fix.
