# Failed partial writes grew the client's memory

## Symptom

A tester, which is a model, found it. While one target was unreachable, each timed-out shared partial write kept 2 KiB.

## Cause

Each attempt started an unlock without a deadline, and all of them waited for that target.

## Fix

A new attempt waits while its group has 256 unanswered unlocks of the attachment.

## Rejected

An unlock with a deadline could leave a lock held, which gets the attachment fenced.

## Test

`tests/unit/client/pending_unlock_test.cpp`.

## Cost

None while the group serves.
