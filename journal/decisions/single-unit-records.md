# Records of one write unit are an option

## Where the bytes go

`store_at_scale`, 80% full, 10,000 writes/s, about one block per commit, and a write unit of 4,096 bytes. Bytes per byte of data:

| | Default, 16 GiB | `single_unit_records`, 4 GiB |
|---|---|---|
| Data | 1 | 1 |
| Records, with stamps, summaries and lists of write zones | 2.01 | 1.03 |
| Map pages and checkpoints | 0.29 | 0.21 |
| Total | 3.30 | 2.24 |

Checkpoints are rarer too, because the log's bytes no longer end the tail before the write count does.

## Why it is off

The data fills its unit, so a commit that survives the loss of any one unit needs two more: 3.0 is the floor of that property. The goal of 2.4 needs its loss for the last record.

The design pays for that with a rule in the manager: a mirror without a proof must not resolve the unknown tail of such a drive. That needs a field in the
registration and a feature level, and is not built. The prototype's model shows what the rule is worth. Runs of 30,000 with atomic 4 KiB writes and a power loss:

| Faults | Two units | One unit | One unit and the rule |
|---|---|---|---|
| One damaged unit: an operator is needed | 1,017 | 803 | 9,362 |
| One damaged unit, and the mirror is restored from an image: old data | 0 | 701 | 0 |
| Any mix: old data outside the manual's excluded case | 0 | 0 | 0 |

The middle row is inside the excluded case, but by default it takes two damaged units. So the operator chooses, and `confirm_site_reboot` makes the group wait there.

## Choices

- The successor carries the repetition as its last entries, not in padding. Every size is then an entry count, and a large successor needs no special case.
- Space is reserved as for two units and 39 more entries, and the layout is chosen when the record closes.
- Both copies stay in the one unit, so a flipped bit or one bad 512-byte sector still has no effect.
- The option is fixed at formatting. Recovery must know whether a stamp in the second unit proves that nothing was written.
- An interrupted record with the only copy of its predecessor is kept, with torn blocks. Dropping it would erase that copy.
