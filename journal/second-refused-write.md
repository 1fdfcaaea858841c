# A second writer's refused write failed reads, and no detach reverted it

**Found by** a tester, which is a model. On a full drive, one writer got "no space" and detached, and so did the next. Reads of the second write's
blocks failed with "no space", beside that writer and after each further detach.

**Cause.** The repair of a fence ran beside the revert (F8), so it still reported "no space", and the volume stayed listed as unrepaired. That disables C6.
A fence of a listed volume started no epoch, and F8 skips the writes of the active one.

**Fix.** In a group of two replicas, each fence of a writer that lacks space starts an epoch, and repairs twice in it. If the second repair fits, the
volume leaves the list.

**Test.** `test_refused_write_of_a_second_writer_is_readable_and_is_reverted_too`.

**Cost.** Such a fence takes three repairs and one or two epoch changes, and needs a majority of the voters even if the volume was listed already.
