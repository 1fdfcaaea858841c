# A failed attach and a close left an attachment

## Symptom

A tester, which is a model, found it. An attach timed out, `twinblock_close_node` succeeded, and the volume kept an
exclusive attachment that prevented its deletion.

## Cause

The cancellation was a background task that the close dropped. The manager kept an attachment whose reply it could not
send.

## Fix

The close waits for the cancellations, and fails if no manager answers. An attachment that is granted after its node's
session has ended is fenced after 8 s of silence, unless it resumes another.

A later leader cannot know whether the reply arrived, so it asks the replicas. An exclusive attach now succeeds only once the node has
contacted every replica, or has confirmed the receipt to the manager. If the node is silent for 8 s, no epoch of the volume has changed since the
attach, and a replica has never seen the attachment, it is fenced. A confirmation to the manager alone was rejected: its reply can be lost too.

## Test

`test_failed_attach_leaves_no_attachment_after_its_node_is_closed` in `tests/cluster/test_library_outages.py`, and
`AttachmentWhoseReplyWasLostEnds`. `tests/unit/client/failed_attach_test.cpp` has the crash of the manager, and the attachments that must survive.

## Cost

Such a close takes up to the attach timeout. An attach that takes over 4 s, or reaches not every replica, needs a second manager call.
The attachment still remains if an epoch changes within those 8 s, or if the reply to that second call is the one that is lost.
