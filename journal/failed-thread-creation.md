# A failed thread creation aborted the process

## Symptom

A tester, which is a model, found it. A program at its thread limit aborted when the library reconnected to a manager by
name.

## Cause

`run_on_thread` did not handle the exception of `std::jthread`.

## Fix

It repeats the creation every 100 ms until its deadline. A lookup of a known host then uses the cached address.

## Test

`tests/unit/platform/uring/thread_limit_test.cpp`.

## Cost

None.
