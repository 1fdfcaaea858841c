# The replacement of an etcd member removed a running one

**Found by** a tester, which is a model. With one member dead, `cluster replace-etcd-member` for another ended the quorum, and no manager led.

**Cause.** The manual says to stop the member first, and nothing checked it. etcd's own check is off in a local cluster.

**Fix.** The command asks each endpoint, and refuses a member that serves a linearizable read. It does not count the remaining members, because the manager's configuration may omit some.

**Cost.** Up to 1 s for each endpoint that does not answer.

**Test.** `test_running_etcd_member_is_not_replaced`.
