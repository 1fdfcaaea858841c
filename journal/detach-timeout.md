# A detach ignored its timeout

## Symptom

A tester, which is a model, found it. With 4,000 writes queued under a limit, `twinblock_detach` took 40 s with a
timeout of 3 s.

## Cause

It waited for started IO without a deadline, and started the timeout afterwards.

## Fix

It waits for IO for three quarters of the timeout, and then fails the rest. A write that was sent reports the fence only
if the manager confirms it. The first contact with the groups now counts towards the timeout of an attach too.

## Test

`tests/unit/client/queued_io_test.cpp`: the two tests of a detach.

## Cost

Requests that a detach used to complete after its timeout now fail.
