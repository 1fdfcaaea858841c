# `cluster stop` succeeded although most targets were cut off and unsealed

**Found by** a tester, which is a model, on real processes. Three of five targets were cut off for the second time within seconds.

**Cause.** Only silent targets counted as absent. The first cut had stretched the silence timeout to 6 s, and the command waits 5 s for seals.

**Fix.** A target also counts if one of its drives has not answered the request for a seal. The error no longer has an empty list of targets
if only those that the metadata lacks may serve.

**Test.** `UnconfirmedCommandTest.StopFailsIfMostTargetsSendHeartbeatsButNoSeal`.

**Cost.** None.
