# The HTTP API confirmed a revocation that serving targets lacked

**Found by** a tester, which is a model. With all replicas of a group cut off, or missed by a recovery, `POST /v1/revocations` and older
command lines succeeded while the credential could still do IO.

**Cause.** [The check](incomplete-commands.md) was in the command line.

**Fix.** The manager stores the revocation, applies the same check, and fails the request. The current command line asks for the plain reply
and checks it itself, so it still revokes the other serial numbers of a name, and records them.

**Tests.** `test_api_revocation_fails_until_a_replica_of_each_group_has_it` and
`DivergedGroupTest.RevocationIsStoredButFailsWhileMissedTargetsMayServe`.

**Cost.** An older command line stops at the first serial number of a name then, and must be repeated.
