# XFS on a local NVMe/TCP export caused a kernel BUG on Linux 6.1

**Found by** a tester (a model), with plain overwrites of cached files. The kernel reported "usercopy: Kernel memory exposure attempt" in the
daemon's `recv`, and ended the daemon.

**Cause.** The defect is in Linux. By inference, its host sends adjacent large folios as one socket fragment, loopback delivers that unchanged,
and the hardened copy refuses to cross from one folio to the next. Linux 6.12 passes. The send path changed in 6.5, and no release in between was tested.

**Fix.** On a kernel before 6.5, the daemon receives each sector of a PDU's data as its own message of one `recvmmsg`. A smaller PDU limit was
rejected, because it covers only page-aligned buffers and no established connection.

**Tests.** `test_xfs_overwrites_its_large_folios_on_a_local_export` and `SectorReceiveTest`.

**Cost.** On those kernels, two system calls for each PDU and one copy for each sector. It was not measured.
