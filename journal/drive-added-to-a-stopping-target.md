# A drive that was added to a stopping target got replicas

**Found by** a tester, which is a model. The target had been reported as ready to stop.

**Cause.** A prepared stop marked only the drives that the target had then.

**Fix.** A new drive inherits the mark if all other drives of that process have it. A drain is not inherited, because `drive replace` adds
a drive beside a draining one.

**Test.** `PreparedStopTest.DriveThatIsAddedToAStoppingTargetGetsNoReplica`.

**Cost.** None.
