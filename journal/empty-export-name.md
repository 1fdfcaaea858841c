# A client of the empty export name wrote into another volume

**Found by** a tester (a model). QEMU used one volume by the empty name. A second volume was attached, written by fio and detached.
After the first was detached and the second attached again, QEMU wrote into the second.

**Cause.** An export with unconfirmed writes bound the empty name although it never had it, and so did any failed export. A later
restriction for the right volume was then dropped.

**Fix.** An export restricts the empty name only if a client selected it by that name, or if it fails while it has it. A name that
two volumes have claimed selects neither.

**Test.** `test_end_of_another_export_does_not_take_the_empty_name`.

**Cost.** None.
