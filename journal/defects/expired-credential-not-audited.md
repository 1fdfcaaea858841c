# Refusals of an expired credential were not audited

**Found by** a tester, which is a model, on real processes.

**Symptom.** An expired credential kept using the API, and left no entry. Its token was said not to be signed by a credential of the cluster.

**Cause.** OpenSSL checked the dates together with the signatures, so the manager never learned a verified identity.

**Fix.** The verification defers the expiry of the end certificate, and nothing else. The API then reads the identity, answers 401 with the cause, and audits the refusal. The entry has
no command, so the rate limit applies: an open dashboard polls with an expired token for ever.

The control port had the same gap: its TLS layer refused the certificate, and had no path to the audit log. It now reports a refused, proven identity through a callback.

**Cost.** An expired certificate now completes the API's handshake, and can fetch the files that need no authentication.

**Tests.** `test_refusals.py`, which also checks that an expired certificate with a wrong signature still fails the handshake and is not named in the log.
