# One corrupt TLS record failed a resuming export

**Found by** a tester (a model), with a proxy that flipped one bit of the only manager's handshake.

**Cause.** Every TLS error counts as a refused credential, and a refusal ends a resume for good.

**Fix.** A resume is repeated five times after such a refusal. Classifying the error is not enough, because corruption in the other direction arrives as an alert.

**Test.** `test_corrupt_tls_record_fails_no_resuming_export`. **Cost.** With a revoked credential, the export fails 5 s later.
