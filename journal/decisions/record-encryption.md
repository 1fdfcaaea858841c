# Encrypting and checksumming a block

## Problem

Encryption halved B3. OpenSSL 3.0 takes 1.3 to 1.7 µs for a block, and its record layer allocates, copies and looks up parameters for each record.
At B4's shape that state is never cached, so a prototype's profile charged it 32 of 132 µs per write. Each handshake also stopped a loop for about 1 ms.

## Records

| Option | Result |
|---|---|
| Kernel TLS | The lab kernel has none. Not tried. |
| OpenSSL's EVP under our own record layer | Used on other architectures, and on processors without AES instructions. Tested, but not timed. |
| libipsec-mb under our own record layer, in the socket's buffers | Chosen. The wire format is unchanged. |

| Depth 15, thousand IOPS; p99 in µs | Before | After |
|---|---|---|
| B3 in the prototype, at its best depth | 414 (399 to 434) | 754 (749 to 771) |
| B3, three runs on a slower 32-core AMD EPYC VM | 279 (274 to 286); 606 | 446 (390 to 481); 320 |

OpenSSL still does the handshake, and exports the traffic secrets through its key log callback. The prototype switched layers after the mode byte.
Now that byte is the first record of ours, so the OpenSSL session is freed as soon as the handshake ends. The tests use OpenSSL as the peer.

## Handshakes

| Option | Result |
|---|---|
| A time budget on the loop, as before | One record can take hundreds of microseconds, which no budget divides. |
| A thread for each step | Argued: its creation costs the loop as much as a write. |
| A pool for the process | Argued: it has no owner that ends it before the library is unloaded. |
| One thread for each loop | Chosen. A step takes all records that have arrived, so each end usually hands over twice. |

`fork` and `exit` wait for running steps, because a child would inherit OpenSSL's locks, and its exit handler frees what a step uses.
At a thread limit, the loop runs the steps itself.

## Checksums

In the next profile, CRC32C took a client longer than encrypting the block twice, and 84% of `parse_message` was one store after an `xorps`.
The AVX-512 code of ISA-L 2.30 returns without `vzeroupper`, so each call paid for two transitions between SSE and AVX state.

| One block and an SSE store, Intel Xeon VM, one run | As it was | With `vzeroupper` |
|---|---|---|
| CRC32C | 346 ns | 108 ns |
| CRC-64 | 351 ns | 100 ns |

A mirrored write has at least five such calls. Headers now use the CRC32 instruction, which gained the prototype 2.8% (0.6 to 5.1).
On the AMD VM, both together gained nothing: 437,000 IOPS (433 to 464) against 453,000 (452 to 532). No idle Intel machine was available for B3.
