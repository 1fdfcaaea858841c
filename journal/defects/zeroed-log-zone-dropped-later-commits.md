# A zeroed zone in the middle of the log dropped all later commits

**Found by** a tester, which is a model, as a lead on real processes.

**Symptom.** The drive opened with an unknown tail, and reused the space of about 2,900 intact records. If the zeros were a transient misread, a last copy had then lost acknowledged writes for good.

**Cause.** Only the sectors of a log zone name its successor. With all of them zero, opening found no later record.

**Fix.** Before it accepts an unknown tail, opening reads the first block of each zone without data. A later record there fails the opening, as after smaller damage in the middle of the log, and nothing is written.
That also removes the stale records which the tester suspected of failing a later opening.

**Cost.** One read for each free zone at such a start. If the zeros are permanent, the drive must be replaced instead of catching up, and a last copy cannot be opened at all.
The log of versions 1 and 2 keeps its earlier behaviour, during its one conversion.

**Tests.** `ZeroedLogZone.OpeningFailsAndKeepsTheLaterRecords`, which fails without the fix. `RecordsBeyondAZeroedHeaderNeverReturn` required the opening to succeed, and now requires the refusal for version 4.
