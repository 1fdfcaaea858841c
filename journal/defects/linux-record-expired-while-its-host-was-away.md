# A write record of Linux expired while its host was away

**Found by** a review by a model, from reading.

**Symptom.** Another client repeated a lost write of a Linux host, and was refused. The host reconnected over 10 minutes later, and its resend replaced newer data.

**Cause.** A matched record of Linux expired after its default `ctrl_loss_tmo`. A host can raise that, or be paused.

**Fix.** Such a record expires only while a Linux client of its protocol has been connected for 10 minutes, by which time it has resent everything.

**Rejected.** No expiry. The records of each crash would then fail a file system's equal write in the resend window of any later restart, and abort its journal.

**What remains.** Two Linux clients of one export and protocol, of which one is away and the other repeats its write. A record has no room for a host identifier.

**Cost.** None.

**Test.** `ResendTest.MatchedRecordWaitsForALinuxHostThatIsAwayForLonger`.
