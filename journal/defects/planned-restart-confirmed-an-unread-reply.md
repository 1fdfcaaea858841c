# After a planned restart, later replies confirmed an unread one

**Found by** a tester, which is a model, in 6 of 131 random sequences of resends.

**Symptom.** A direct NBD client had the reply to a write unread in its socket during `daemon restart`, and then sent 600 more requests without reading.
Another node overwrote the block. The client reconnected and resent the write, which replaced the newer data.

**Cause.** The fix for [deep queues](resend-from-a-deep-queue-replaced-newer-data.md) keeps a record until the peer has read its reply. The new process counts its output from 0,
so the replies of the previous one end at byte 0. The count of delivered bytes was clamped to 0, and so covered them without evidence.

**Fix.** A socket with more unread bytes than this process has sent confirms nothing. The other user of that count, `list_delivered_writes`, had no clamp. It costs nothing.

**Test.** `test_reply_that_is_unread_at_a_planned_restart_is_not_confirmed_by_later_ones` failed before the fix, for both modes. The tester's script passes.
