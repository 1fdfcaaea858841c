# A daemon restart during a partial outage failed the IO of available groups

**Found by** a tester (a model). Both mirrors of one group were paused, or three of five targets that held nothing of the volume. IO to an
available group worked until `daemon restart`, and then failed with EIO after 10 s.

**Cause.** A resumed writable attachment started no IO until the fence of its predecessor was reported (F1). That needs every group of the
volume and a majority of the voters (M1). Since [that wait has a timeout](io-timeout-while-resuming.md), all IO failed, which was a regression.

**Fix.** The manager tells the resuming node which groups have completed the fence, and the node holds only the IO of the others. A group
also continues with the fence of a second restart while another group still blocks the first. A reservation report, which the check of a resend
uses, no longer waits for a fence that only resumes an attachment. Planned restarts and crashes take the same path.

A group needs no vote for this. The votes keep restored metadata from reviving an attachment whose fence was reported. Here nothing is reported
to a user, and each replica of the group stores the revision before it confirms the fence. Metadata from before the resume can serve that group
only through those replicas, which prove it stale. The model is unchanged, because its fence already is that of one group.

| Rejected | Reason |
|---|---|
| Wait without a timeout | IO to an unavailable volume hangs again. |
| Refuse the restart | It covers neither a crash nor an outage that starts after the check. |
| Skip the wait, even only for reads | A write of the old attachment can take effect after the new one has read the block. |
| Hand the attachment over to the new process | It does not cover a crash. |

**Tests.** `test_restarts_fail_no_io_of_an_available_group` has both triggers and both kinds of restart. `tests/unit/client/resume_test.cpp`
checks what must still wait. The history checks of the simulator missed a node that used a group too early, in 3,541 seeds. Its new
`ResumeAudit` finds that within 111.

**Cost.** One optional field and reply. The IO path has as many branches as before. Under a manager of an earlier release, the resume waits for the whole volume.
