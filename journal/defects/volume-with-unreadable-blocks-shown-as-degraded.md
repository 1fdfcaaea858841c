# A volume with unreadable blocks was not shown as unavailable

**Found by** a model, by reading.

**Symptom and cause.** A replica lists 4,096 unreadable blocks, and the manager derives each volume's health from that list. A volume whose blocks came later was omitted.

**Fix.** The first block of each volume may exceed the limit. If a volume's last listed block leaves an incomplete list, the replica scans its metadata for another.

**Cost.** That scan, at most twice a second.

**Test.** `UnreadableBlockListTest.FullListTakesOnlyTheFirstBlockOfAnotherVolume`.
It fails without the fix.
