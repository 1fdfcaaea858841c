# A list of volumes above 64 MiB was resent until the timeout

**Found by** two testers, which are models, on real processes.

**Symptom.** With 1,020 volumes that each allow 1,024 nodes, every `volume apply` and `volume list --settings` timed out, and loaded the
leader meanwhile.

**Cause.** The list was one control message. The receiver closes the connection at 64 MiB, and then resends its request.

**Fix.** The command line reads each unlimited list in pages of 4 MiB, and continues after the last name. The manager replaces a reply that
exceeds the limit by an error, which a command line of an earlier release gets.

**Rejected.** Pages by offset miss a volume after a concurrent deletion.

**Cost.** A list above 4 MiB is no snapshot: it can miss or repeat a volume that is renamed meanwhile.

**Test.** `test_volume_list_above_the_size_of_a_control_message` and `VolumeIdentityTest.PageOfVolumesContinuesAfterADeletion`.
