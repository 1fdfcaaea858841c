# An aborted write landed during the daemon's reload from 1.0.0

**Found by** a tester (a model). A write waited in a kept socket while another node preempted, wrote and released. It then succeeded.

**Cause.** Version 1 of the state has no session, so the connection started at the current access generation.

**Fix.** Such a connection to a shared export starts at generation 0, so any abort fails its unread input.

**Test.** `test_queued_write_does_not_outlast_a_reservation_during_the_reload`.

**Cost.** If the attachment ever lost its write access, the writes that wait during that one reload fail with a reservation conflict.
