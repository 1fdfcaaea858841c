# A fenced NBD client wrote again after a rename and a planned restart

**Found by** a tester, which is a model, with operator commands alone.

**Symptom.** An export was fenced while its client stayed connected. The volume was renamed and attached under the new name. After `daemon restart`
the fenced client's writes succeeded, also on an unrelated volume that had got that name.

**Cause.** `Export::get_name()` returned the volume's current name, and a node applies a volume's updates to its fenced attachments too. The restart saved
the connection under the new name, and the next process bound it to whichever export had that name.

**Fix.** An export keeps the name of its attach. A saved connection also carries the export's instance id, and continues only on that instance. A resume
checks the volume's UUID.

Releases 1.1.0 and 1.2.0 still save the wrong name during their upgrade. Their state shows when that is possible: a failed export has no connection under its
own name, and another export was attached after it. The new process closes the NBD connections of that later export, and its clients reconnect by name.

**The same mistake elsewhere.** The NVMe subsystem name followed the volume's. The rescan that makes a host accept a replacement namespace went only to
controllers of the ended export's name; it now also goes to each controller that has had no IO.

**Rejected.** Asking the manager whether the failed export's name still belongs to its volume: it can have been renamed back. An upgrade step alone would
leave the loss to anyone who skips it.

**Cost.** An upgrade beside a failed export without clients closes the NBD connections of later exports. Detaching the failed export first avoids that.

**Tests.** `test_fenced_client_stays_fenced_through_a_planned_restart` and `test_fenced_client_stays_fenced_through_an_upgrade` in
`tests/cluster/frontend/test_renamed_volumes.py`.
