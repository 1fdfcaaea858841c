# Where the time goes at full size

Commit 34c865d2, one run of each phase: 1,200 nodes, 160 targets with ten sparse 4 TB drives each, 30,000 volumes, and three managers on etcd.

## Method

- **Machines.** 223 AMD EPYC VMs: one of 2 cores for each target, 60 of 2 cores with 20 nodes each, and 4 cores for each manager. User-space tunnels join them,
  use their cores, and have a round trip of at least 2 ms. The host took up to 67% of a VM's time. These are not the machines of the brief.
- **Settings.** The defaults, with encryption, except `overcommit = 3` and `TWINBLOCK_POLLING=never`, so that waiting does not count as computing. The drives are
  on tmpfs, so only etcd uses a disk.
- **Create, attach and check** are the commands of `scale_driver`, with volumes of 50 GB to 2 TB and 48,900 attachments. The attach reads each group once. The check
  compares the copies, and reads each block in use.
- **Writes** ran on a new cluster. Each machine ran `twinblock bench --clients 2 --nodes 20 --volumes 500 --volume-size 50G --data-size 4000M --no-prefill` for 15 s, with no
  error, no wrong block and identical copies. A machine has finished when it has done its share of the writes. Its load continues, which makes the tail longer.
- **Time shares** are means of `/proc/stat`, sampled every 0.5 s up to the 90%. *Computing* is the user time of Twinblock and etcd. *Sending* is their system time, the
  tunnels and interrupts. For the clients of the writes, computing includes their system time. Linux counts a wait in io_uring as disk time, so here that is *waiting*.

| Phase | Limit | Half | 90% | Last | Tail | Last / limit | Machines | Computing | Sending | Taken by the host | Waiting |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Create 30,000 volumes, from one machine | 0.3 s | | | 34.7 s | | 115 | Leader | 15% | 17% | 1% | 67% |
| Attach | 1 s | 14.3 s | 15.4 s | 17.5 s | 2.1 s | 18 | Clients | 14% | 31% | 9% | 47% |
| | | | | | | | Targets | 8% | 18% | 8% | 67% |
| | | | | | | | Leader | 18% | 27% | 18% | 37% |
| 1.2 million writes, 2 in flight per node as in the brief | 4.1 s | 5.2 s | 7.0 s | 15.0 s | 8.0 s | 3.7 | Clients | 11% | 46% | 16% | 27% |
| | | | | | | | Targets | 5% | 41% | 12% | 42% |
| 1.8 million writes, 32 in flight | 2.2 s | 4.8 s | 6.5 s | 14.5 s | 8.0 s | 6.7 | Clients | 16% | 49% | 32% | 3% |
| | | | | | | | Targets | 6% | 44% | 12% | 38% |
| Check | 0.5 s | 26.5 s | 27.4 s | 28.3 s | 0.9 s | 57 | Clients | 2% | 13% | 7% | 78% |
| | | | | | | | Targets | 2% | 12% | 8% | 79% |
| | | | | | | | Leader | 18% | 20% | 6% | 56% |

| Single writes, median of the machines | Writes/s | Typical | Slowest 1% | The floor's writes/s | Typical | Slowest 1% |
|---|---|---|---|---|---|---|
| 2 in flight per node | 226,000 | 6.0 ms | 82 ms | 293,000 | 4.2 ms | 38 ms |
| 32 in flight | 365,000 | 96 ms | 285 ms | 827,000 | 41 ms | 109 to 135 ms |

## The limits

- **Writes** are measured. `experiments/network-floor` exchanges the same messages between the same machines at the same depth, and does nothing else. It has one connection
  from each machine to a target, where 20 nodes have 20.
- **Create** is counted: 13 MiB of metadata to two followers, at the 115 MB/s that a machine sent in the floor, and a few round trips.
- **Attach** is counted: 3,200 TLS handshakes per machine at 0.27 ms (`openssl speed`), and about a million round trips at the floor's rate.
- **Check** is counted: about 720,000 round trips at that rate.

## What the machines waited for, and why the last were last

- **Writes: the tunnels.** The clients are saturated at depth 32, and three quarters of what they get goes to the network. Twinblock reaches 77% of the floor's rate at the brief's
  depth, and 44% at depth 32. Twenty times the connections make smaller packets, which is the likely cause, and was not tested.
- **The tail is slower machines.** The host took 59% and 67% of the last client's time, and 33% to 43% from the next two, against 15% and 32% from a typical one. In the
  attach it took 46% from the last, and 11% from a typical one. No machine had more work, or a fault.
- **Create, attach and check wait for the leader and its etcd.** Each volume needs a commit, each attachment another, and all clients finish together. The leader's
  machine computes on 0.6 to 0.7 cores in all three phases, and the other two on up to 0.6. This is an inference: the split between the manager's thread, etcd and its syncs was not measured.

The writes are within twice the limit at the 90% only at the brief's depth. These tunnels cannot show more, and the control phases would need fewer or larger commits.

## Beyond the limits

| Load or fault | Result |
|---|---|
| All 1,200 nodes are cut off for about 5 s, at 25,000 writes/s | No attachment is fenced. The load aims 70% of its writes at one target, which was 10% idle before. It needs 30 s to serve its handshakes again, and 3,369 requests time out. |
| All 160 targets lose power, and start again within 3 s | No attachment is fenced, and no operator is needed. IO resumes after about 20 s, in which 23,052 requests time out and one `cluster status` does too. The copies are identical afterwards. |
| 30,000 more volumes of 50 GB are created after an eviction has emptied one target, and get 32 writes in flight per node | The rate is 195,000, and 2,433 requests time out with no fault. Each error that names a target names that one. No block is wrong. |
| 30,000 more volumes of 4 MiB, with that load | They add only 75 groups. The rate is 15,000, and 14,352 requests time out, again on one target. No block is wrong. |

The histories of the first two were not checked for linearizability. The last two are a [known issue](../defects/new-volumes-saturate-an-empty-target.md).
