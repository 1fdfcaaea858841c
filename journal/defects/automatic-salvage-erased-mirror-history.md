# An automatic salvage erased the history of the absent mirror

**Found by** two testers, which are models, on real processes.

**Symptom.** A slow replica was evicted, its mirror was down for over 2 s, and the automatic salvage made the evicted replica serve again.
That drive then failed, and the mirror returned intact. `volume salvage` marked 23,986 of 24,576 blocks as lost, and was not refused
while the mirror was still down. The source of a move within a target gave the same result without a slow drive.

**Cause.** At the end of every salvage but a map repair, the manager cleared `complete_through_epoch` and the received intervals of all
other replicas. That is right only for a requested salvage, which replaces blocks that those replicas may have.

**Fix.** Only a requested salvage ends the history (`is_requested_salvage`). The same wrong condition let the new last copy mark the blocks
of a damaged map page as lost, although the mirror could restore them (`protect_suspect_blocks`).

**What the simple fix would have broken.** From reading: an automatic salvage drops an unsettled write that only the mirror has. The mirror may
have listed that write as one that no fence drops (`mirrored_writes`), and a later salvage would then have revived it. The erased history had hidden
that. The list now ends with the salvage, and a replica that has ceased to be complete cannot add to it.

**Cost.** A later salvage or map repair waits for that mirror, or for `--assume-lost`.

**Test.** `tests/unit/client/salvage_history_test.cpp`.
