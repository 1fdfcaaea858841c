# A late resend of an aborted write landed after the release

**Found by** a model, from a limit in the manual.

**Symptom.** A connection was lost before the data of a write had arrived, and a reservation then aborted the node's writes. After another write of that range
and the resend window, the resend succeeded.

**Cause.** Such a record matches any data, so it was limited to the window for every client, to keep its range writable. Only Linux and QEMU are known to
resend within one.

**Fix.** After an abort, the record of any other client stays until that client exits or the volume is attached again, like one with a checksum. It does not
apply to Linux and QEMU outside their windows. The daemon logs the first refusal, with the remedy.

**Test.** `ResendTest.AbortCoversALateResendOfAWriteWhoseDataNeverArrived`.

**Cost.** After both faults, such clients get a reservation conflict for that range until then. If the command's range had not been read either, that is every range.
