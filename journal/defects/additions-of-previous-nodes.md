# The upgrade of the targets made the additions of 1.2.0 nodes time out

## Symptom

A tester, which is a model, found it in an unreleased fix. A node of 1.2.0 with 400 `ALLOW_GAPS` additions per second, on drives of 5 ms, completed none
after the upgrade of the targets.

## Cause

That library leaves the combining to the lock owner, which no longer did it.

## Fix

The owner combines such requests again, but only those of one attachment and connection. They belong to one thread, so a fence covers all of them, and
a member's unlock precedes its caller's next write.

## Test

`LockTest.CombinesOnlyTheAdditionsOfOneAttachmentAndConnection`.

## Cost

Until such a node is upgraded, an epoch change can still make its additions add twice.
