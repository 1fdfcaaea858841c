# A fence took effect without an audit entry

A tester, a model, restarted the manager with SIGTERM while a fence waited for paused targets. The node was fenced, and no log had the command.

**Cause.** The entry was written with the reply, and the end of a term drops all pending replies.

**Fix.** The manager lists its pending changes and preempting attaches. At the end of a term, and before an exit, it writes each with the
result `not leader` and a message that it may have taken effect. An exiting manager starts no further change.

**Cost.** A command that the next leader completes has two entries. A crash still loses the entries of pending changes.

**Test.** `test_change_without_a_reply_is_audited_when_its_term_ends`.
