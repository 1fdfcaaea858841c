# Buffered IO on a shared device returned old data, and the manual did not say so

**Found by** a reviewer, which is a model.

**Symptom.** On the ublk device of a shared attachment, a buffered read missed another node's write, and a buffered write of 512 bytes undid it.

**Cause.** Linux's page cache, as on any shared disk. The guide never named `O_DIRECT`.

**Fix.** The guide states the limit, and `attach` prints it for the kernel device of a shared or read-only attachment. Standard output is unchanged, because scripts read the device's path from it.

**Rejected.** A driver cannot refuse buffered opens. Dropping the cache at each remote write needs a message to every node for every write, and still races with the reader.

**Test.** `test_attach_names_direct_io_for_a_device_that_other_nodes_can_write` in `tests/cluster/frontend/test_daemon.py`.
