# A lower copy count deleted the only intact copy of some blocks

**Found by** a tester, which is a model, on real processes. Three full replicas had each omitted other data in a merge. `volume update --copies 2` deleted
one of them, and 96 to 234 of 4,096 acknowledged blocks failed their reads for good, with health `ok`.

**Cause.** A lower count waited only for reported unreadable blocks. Omitted blocks are readable from another replica, so they are not in that report.
The guards of `target stop` and of local moves knew of omitted data; this third path did not.

**Fix.** The count of a group falls only while no `in_sync` replica has omitted data, whether an update or the deletion of a volume asks for it. If the
holder is absent, the running replicas still report their omissions. The end of an omission wakes the group.

**Wrong guess.** A merge's completion seemed able to overtake the report of its omissions. Both travel in one heartbeat.

**Cost.** On such a group a lower count frees no space until the omitted data is stored.

**Tests.** `LowerCopyCountTest`, which fails without the fix. The tester's script passes.
