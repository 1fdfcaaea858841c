# One mutation path in the store

## Problem

Six functions appended to the log, each with its own bookkeeping of the read barrier, the space manager and the map. The replay
repeated their map updates in a second switch, and the restorer of an unknown tail decoded entries a third time. `BlockStore` had 39 methods.
A change of the log format, or a rule for all writes of one page, would have touched each of them.

## Decision

- A `Mutation` is one logged change. `MutationWriter` is the only caller of `LogWriter::append`. It shares `apply_mutation` with the
  replay, and the replay shares `decode_mutations` with the restorer.
- `BlockStore` inherits `BlockIo`, `BlockRepair` and `RecordStore`. Three separate objects would have changed every caller, for no other gain.
- `MapState` has what a lookup needs, and `StoreState` adds the space and the log. Most files still take `StoreState`, because a read waits for the log.
- `decide_admission` is a pure function of seven facts and four completed steps.

A settle remains an exception: it changes the map first, and is logged only if it had an effect and the log has space.

## Joined entries

`WriteBatch` marks each write whose previous one changes the same aligned page of 16 KiB. Such a *chain* shares a record, and a replay
lists all its data blocks as torn if one is damaged.

| Option | Result |
|---|---|
| A bit of the extent's flags, as designed | All eight bits are taken. Two entry kinds carry the mark. |
| Unbounded chains | A discard across a page boundary joins two pages, so one chain could have 2,048 entries and exceed a zone. Such a discard is split once its chain has five entries. |
| Also list the discards of a torn chain | A torn block cannot say "zeros", so a transient fault would lose an acknowledged discard. They stay applied. |

The intact blocks of a torn page return through the target's retry of torn data. Reading that code showed that a damaged, settled copy on
the mirror took precedence over the retry, and would have replaced the only intact copy. The retry now comes first.
