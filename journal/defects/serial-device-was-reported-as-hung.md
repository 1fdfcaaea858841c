# A slow, serial device is reported as hung

**Found by** a developer, which is a model. It is a listed known issue.

**Symptom.** A device runs one IO at a time, in 1.6 s each. It completes them all, and is reported as hung.

**Cause.** The health check sees progress only if the start time of the store's oldest IO changes, or a renewal of the lease completes for which a write waits. The trace shows two gaps:
the two writes of a commit have the same start time, and the oldest write can wait for a renewal that is queued behind other IO.

**Not fixed.** These were tried together:

| Change | Result |
|---|---|
| Count a renewal that started before the oldest IO, or before all running writes | No effect by itself |
| Give each outstanding IO a distinct start time | The first write passes, and the second is still reported |
| Count a completed write while another waits for the lease | The same |

Counting every completion would hide one stuck write, or a drive whose writes hang while its reads work.

**Test.** `KnownIssueOfSlowDrives.SerialDeviceIsNotHung` is the expected failure.
