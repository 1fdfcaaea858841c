# The backup stream has chained checksums

## Problem

A backup passes through pipes, files and object stores, and is read when the original is gone. An import writes each range as it arrives, so it must know that a range is right before the stream ends.

## Options

These were argued, and only the chosen ones were built. Nothing has been timed yet.

| Question | Option | Result |
|---|---|---|
| Container | One zstd frame around everything | Its checksum comes last, after the import has written the damage. |
| | A checksum for each record, over the header and the record's index | Two exports of a detached volume have equal headers, so a splice of both would pass. |
| | Each checksum continues the previous one | Chosen. It covers the header, the index and all earlier records. |
| Sizes | Checked with the payload | A damaged size then looks like a truncation. |
| | The 40 bytes of a record have their own checksum | Chosen. |
| Checksum | CRC32C | Blocks that end with their own CRC32C all have the same one. |
| | SHA-256 | Without a key it stops no deliberate change either. |
| | CRC-64 | Chosen. The store already uses it. |
| Header | `VolumeRecord` | It has the layout, and changes with the control protocol. |
| | Its own message | Chosen. |
| Compression | zstd level 1 for each record, kept only if it is smaller | Chosen, because an export should keep up with a link. A reader accepts any level, so measurements can change it. |

## Checks

The unit tests truncate a stream at every byte, and flip a bit in every byte. The fuzzer ran 34,807 inputs under the address and undefined-behavior sanitizers without a failure.
