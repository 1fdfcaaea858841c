# A forked child deadlocked in its own node

## Symptom

A tester, which is a model, found it. A program opened a node and forked workers. In about half of its starts, a worker
never returned from its first calls.

## Cause

The event loop's thread was in a TLS handshake, so the child inherited held locks of OpenSSL and of static initializers.

## Fix

The fork handler pauses every event loop of the library between two tasks. A loop that is in a callback of the program
counts as paused, so that callback may wait for the forking thread.

## Test

`tests/cluster/test_library_host.py`: `ChildrenForkedDuringAHandshakeOpenNodes`.

## Cost

An uncontended mutex around each callback, and a fork waits for the running tasks. A thread inside `getaddrinfo` is not
paused, because a DNS outage would then delay every fork.
