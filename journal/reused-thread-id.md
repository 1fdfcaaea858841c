# A reused thread id aborted the process

## Symptom

A tester, which is a model, found it. After the thread that had opened a node ended, a call from a later thread aborted
instead of failing.

## Cause

The guard compared `std::thread::id`, which glibc reuses, and the kernel then refused the ring's second issuer.

## Fix

Each thread takes an id from a counter.

## Test

`tests/cluster/test_library_host.py`: `RefusesAThreadWithAReusedId`.

## Cost

None.
