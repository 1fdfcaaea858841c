# An open connection outlived the expiry of its credential

**Found by** reading the manual, which listed it as a limit.

**Cause.** Only the handshake checked the date.

**Fix.** The socket's stream knows the expiry, and closes at the first input after it. That covers managers and targets in one place. The reconnection gets the usual refusal.

**Cost.** One read of the coarse clock per receive. A node that runs with an administrator's credential of a short lifetime stops at its expiry, and no longer at its next reconnection.

**Test.** `test_open_connection_ends_when_its_credential_expires`, which was an expected failure.
