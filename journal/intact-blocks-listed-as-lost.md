# After a large salvage, intact blocks were counted and listed as lost

**Found by** a tester, which is a model.

**Symptom.** Two of the eight groups of a 1 TiB volume lost both copies, which is 256 GiB. The salvage reported 1,935 GiB. `volume verify` listed 1,023 GiB, and the status
advised to discard that list.

**Cause.** A group has one range in every stripe, so the limit of 65,536 ranges is reached at 8 GiB. One range then covered the rest, with the blocks of all other groups.
The manager added up those overlapping ranges, and the verifier used the same list.

**Fix.** The verifier keeps ranges of segments, and merges them into byte ranges while it prints, so its list is exact and has no limit. A target marks a covering range and
counts its lost bytes, and the manager adds up those. For a target of an earlier release, the manager marks the last range of each volume in a full list, and says "at least".

The salvage's reply keeps the marked ranges. Without them, a program that restores the listed ranges would silently leave lost blocks. An exact list does not fit into a reply.

**Test.** `tests/cluster/test_large_salvage_report.py`, `LostRangeListTest` and `LostBlockSetTest`.

**Cost.** `volume verify` prints 2 million ranges in that case. `LostRange` has two new optional fields. The `volume verify` and the manager of an earlier release still give the old answers.
