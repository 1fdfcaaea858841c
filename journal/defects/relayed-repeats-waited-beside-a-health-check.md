# Each repeat of a relayed write waited while other clients kept connecting

**Found by** a tester, which is a model. It was a regression from [the wait for a relay's close](relay-forwarded-an-original-after-its-resend.md).

**Symptom.** With no fault, every repeat of one discard took 1 s while `nbdinfo` connected twice a second.

**Cause.** A connection that had outlasted the wait kept all its notes if any session had opened meanwhile.

**Fix.** Each note has the number of its session, and only those of sessions that opened during the wait stay.

**Cost.** None.

**Test.** `LateOriginalTest.ConnectionThatOpensDuringTheWaitCausesOneOnlyForItsOwnWrites` failed before the fix.
