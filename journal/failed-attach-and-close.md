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

## Test

`test_failed_attach_leaves_no_attachment_after_its_node_is_closed` in `tests/cluster/test_library_outages.py`, and
`AttachmentWhoseReplyWasLostEnds`.

## Cost

Such a close takes up to the attach timeout. If it fails, the attachment can remain: a later leader cannot know whether
the reply arrived.
