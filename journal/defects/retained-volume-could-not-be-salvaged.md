# A retained volume could not be salvaged

**Found by** a developer, which is a model, with simulator seed 100004002976.

**Symptom.** A group held only a deleted volume that was retained. The status advised a salvage and listed `NAME~deleted-ID`, which the command refused as an invalid name.
The health stayed `unavailable` until an undelete or a purge.

**Cause.** Every command found its volume among those that are not deleted.

**Fix.** The salvage also takes the reserved name, in the command line and the HTTP API.

**Cost.** None.

**Test.** `test_retained_volume_is_salvaged_by_its_listed_name`, which failed without the fix.
