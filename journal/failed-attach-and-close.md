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
contacted every replica, or has confirmed the receipt to the manager. If the node is silent for 8 s, and a replica that has run as a member ever since the
attach has never seen the attachment, it is fenced. At first any change of an epoch disabled that; the attachment now stores the incarnations and join epochs of up to eight replicas.
A confirmation to the manager alone was rejected: its reply can be lost too.

## Test

`test_failed_attach_leaves_no_attachment_after_its_node_is_closed` in `tests/cluster/test_library_outages.py`, and
`AttachmentWhoseReplyWasLostEnds`. `tests/unit/client/failed_attach_test.cpp` has the crash of the manager, and the attachments that must survive.

## Cost

Such a close takes up to the attach timeout. An attach that takes over 4 s, or reaches not every replica, needs a second manager call.

## Not fixed

The attachment remains if the reply to that second call is lost, and the node closes before a manager returns (`KnownIssueOfLostAttachReply`). The manager and the
replicas then see the same as if the reply had arrived and the node were cut off, in which case F2 keeps the attachment for any time. A wait therefore has no end, and
a further confirmation only moves the last message. The node is the only process that knows, and its close reports the error. The next attach removes the attachment.

It also remains if all stored replicas restart or leave within those 8 s, because a replica keeps its contacts only in memory.
