# A backlog of handshakes fenced running nodes

**Found by** a tester, which is a model, on real processes.

**Symptom.** When 1,200 nodes reconnected or attached at once to targets that were short of CPU, about 200 healthy shared attachments were
fenced for old locks. Healthy targets were also evicted as unreachable.

**Cause.** The exemption for an overload used the busy time of the shard's loop, and handshakes had since moved to a compute thread.

**Fix.** A shard reports a backlog for 8 s after a handshake has succeeded while at least 32 others waited. The manager takes that as
saturation, excludes no such target as unreachable, and blocks no pair of mirrors for it. Peers that never authenticate cannot cause the
report by themselves.

**Rejected.** The waiting time of the finished handshakes shows nothing, because the newest starts first.

**Cost.** After a mass reconnect, the fence of a running holder and the exclusion of a partly cut target wait up to 8 s longer. A target of
an earlier release reports no backlog.

**Test.** `HandshakeBacklogTest` and `TlsNetworkTest.ReportsABacklogOnlyWhenAPeerAuthenticatesBehindIt`.
