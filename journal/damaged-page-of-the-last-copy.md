# A damaged map page destroyed the intact blocks of another replica

- **Found by:** A tester, which is a model, on real processes. The manual listed the case with a stopped mirror as a limit.
- **Symptom:** Each mirror had one damaged page, for different blocks. The rejoin of the first found the page of the second,
  whose 80 blocks then became lost on both.
- **Cause:** The only `in_sync` replica marked its suspect blocks as lost without asking another drive. A mark orders above
  every older version, so it replaced their copies too.
- **Fix:** Rule R10. The record tells that replica to keep its suspect blocks, because it may find the damage before the
  manager knows of it. An automatic salvage then restores only those blocks. What remains suspect is marked as before, so
  the same page on both mirrors needs no operator.
- **First attempt:** It still lost the page if the rejoining mirror found its own damage as a `syncing` replica, because a
  damaged replica got no credit for the writes that it had received. The store refuses every write to a damaged page until
  the rejoin, so that credit is sound.
- **Test:** `tests/cluster/test_map_repair.py`. The simulator reaches the repair (`manager_map_repair`) and checks its data,
  but its oracle still allows these blocks to be lost. Seed 312589 with focused faults showed that its G3 check took every
  source of a salvage for a complete replica; the check now uses the states of the epoch before.
- **Cost:** One optional field. With a former replica absent, one bad page stops its group until that target returns or an
  operator gives it up. An older target still marks the blocks at once, and so do several `in_sync` replicas that have all
  lost the same page.
