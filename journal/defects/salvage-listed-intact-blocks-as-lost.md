# A salvage listed intact blocks as lost

**Found by** a tester, which is a model, on real processes.

**Symptom.** After the loss of one group of a 200 GiB volume, the last of the `lost_ranges` had 136 GiB, of which 17 GiB were lost. The manual
said to discard the listed ranges, which destroyed 56 of 56 intact blocks.

**Cause.** A target lists 65,536 ranges per group, and covers the rest with one range per volume. The manager passed that range on, with a flag
that a script need not read.

**Fix.** The manager removes every covering range from the `lost_ranges` of a salvage or an acceptance, also those of earlier targets. It names
the volume in `unlisted_volume_names`, which already marked an incomplete list. The byte count still includes the omitted blocks.

**Rejected.** An exact list in the reply: a lost TiB has 8 million ranges, and a message has at most 64 MiB. `volume verify` streams that list.

**Cost.** A script that restores the listed ranges must run `volume verify` for each volume in `unlisted_volume_names`. Otherwise the remaining lost blocks
keep failing reads.

**Test.** `tests/cluster/recovery/test_large_salvage_report.py`, which used to require the covering range.
