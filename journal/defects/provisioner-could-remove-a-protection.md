# A provisioner could remove the protection of a volume

**Found by** a developer, which is a model. It was a listed known issue.

**Symptom.** A `provisioner` may not delete a volume, but could end its protection from deletion.

**Cause.** The role was authorized by command, and the protection is a field of the update.

**Fix.** The update is refused if the volume is protected. Otherwise the field is dropped, so that a resize which waits does not undo an administrator's later
protection. The other settings stay with the role: a list of nodes cannot exclude an attached node, and a fence timeout cannot be lowered while a writer is
silent.

**Cost.** A `volume apply` that removes a protection needs an administrator.

**Test.** `test_provisioner_cannot_remove_a_protection`, which failed without the fix.
