# Successive restarts made a transient fault in the last commit final

- **Found by:** A model, in an earlier review of [that fault](transient-fault-in-last-commit.md). A unit test on two targets showed it; it was not run on real processes.
- **Symptom:** A block was torn on both mirrors. Each then restarted beside the other, and the block stayed unreadable after the fault had ended.
- **Cause:** A rejoin drops the torn versions (E5). The copy listed the same version again, but without the address of this drive's data.
- **Fix:** The store remembers the address of a dropped version, and keeps its zone. A torn block with the same version and checksum takes it over.
  The data still counts only if it matches its checksum and hash, and only while the group lists that version.
- **Tests:** `RejoinedTornBlockTest`. `KnownIssueOfTornBlocks` shows the limit below.
- **Cost and limits:** The zone stays pinned until the block is overwritten or the target restarts. The address is in memory only, so a crash still loses
  it between a checkpoint during the rejoin and the first one after the copy. Making it durable needs a new checkpoint item, which was not tried.
