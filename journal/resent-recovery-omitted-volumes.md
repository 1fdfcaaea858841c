# A resent forced recovery did not name the outdated volumes

**Found by** a model that reviewed the known issues. If the reply was lost, the resend got only "this command has already recovered the metadata".

**Cause.** The cluster record had the command's key, but not its result.

**Fix.** It also stores the message, and a resend repeats it.

**Test.** `DivergedGroupTest.ResentRecoveryNamesTheOutdatedVolumes`.

**Cost.** The cluster record grows by the names of up to 100 volumes, until the next recovery.

**Not fixed.** The settings themselves are lost, because no reachable drive has them (`KnownIssueOfForcedRecovery`).
