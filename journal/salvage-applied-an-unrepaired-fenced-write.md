# A salvage applied the refused writes of a detached writer

- **Found by:** A tester, which is a model, on real processes. Rule R11 caused it.
- **Symptom:** A full drive refused a write, and its writer detached. The mirror that held the write crashed, and a reader saw the old
  content. After the loss of the full drive, the salvage applied the write, and reported no lost block.
- **Cause:** A fence whose repairs lack space counted only while the record listed its volume as unrepaired. The reader's detach found
  nothing to repair without the mirror, and erased that entry. The fence of a reader is not recorded.
- **Fix:** Erasing the entry records a fence.
- **Test:** `AttachmentTest.UnrepairedFenceStaysInTheHistoryAfterTheFenceOfAReader`.
- **Cost:** None.
