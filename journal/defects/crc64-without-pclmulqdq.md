# Nodes and targets died on a processor without PCLMULQDQ

## Symptom

A tester, which is a model, found it in release 1.2.0. In a virtual machine with SSE4.2 but without PCLMULQDQ, such as Proxmox's `x86-64-v2-AES`, the
first write ended the node and the targets with SIGILL.

## Cause

ISA-L 2.30 selects its carry-less CRC-64 code without testing for that instruction. The guest tests used only `-cpu max`.

## Fix

Such a processor uses the library's table-driven functions. A new test compares both checksums with their bitwise definition, because drives store
them.

## What failed

A model with SSE4.2 but without SSSE3 still died. So does Python on it, and no such processor exists, so it is not among the tested ones.

## Test

`tests/cluster/platform/test_processor_models.py`, under `qemu-user`. Two of its models failed the checksum test.

## Cost

One predictable branch for each checksum. The table-driven code is slower, on processors that did not work at all.
