# Bad reads while a drive opened lost its last commit, or kept it closed

A tester, which is a model, suspected both from the code, and unit tests confirmed them.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A few bad reads of the last log record | Opening read it again only once before it rewrote or erased it. | Up to four more reads, as for other blocks. | `SeveralBadReadsOfTheLastCommitAtAStartLoseNothing` |
| Over 32 KiB of unreadable, unused space in a log zone | Any such area counted as a failed drive. | It counts only if the drive's first sector is unreadable too. | `LargeUnusedAreaInTheLogHasNoEffect` |

A large area over the end of the log can hide several records, which opening would drop. It still refuses that drive and
writes nothing (`LargeAreaOverTheLastRecordsIsNotOverwritten`).

## Cost and limits

Opening makes about two failed reads for each bad sector. A fault that outlasts the retries still makes the last commit
torn or unknown on that replica.
