# Steady additions never succeeded again after an outage

## Symptom

A tester, which is a model, found it in an unreleased fix. After one outage beyond the IO timeout, all `ALLOW_GAPS` additions of a node at a steady rate
timed out on a healthy cluster.

## Cause

The oldest waiter led the batch, with a deadline that was about to pass. It timed out before its write, and so did each successor.

## Fix

The newest waiter leads. It serves all older ones, so none starves.

## Test

`FetchAndAddTest.SteadyAdditionsSucceedAgainAfterAnOutage` and `test_steady_additions_succeed_again_after_an_outage`.

## Cost

None.
