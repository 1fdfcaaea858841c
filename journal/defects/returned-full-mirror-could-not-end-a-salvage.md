# A returned mirror with a full drive could not end an automatic salvage

**Found by** the simulator, in seed 21899 at d3780fe9.

**Symptom.** The only `in_sync` replica was cut off for 5 s, and took over the automatic salvage when it returned. Its drive was full, so the group waited for space,
and admitted no discard that could free any.

**Cause.** The salvage stored the highest version of each block, also an unacknowledged one that only the successor had.

**Fix.** That replica keeps each intact block, if a witness covers the incarnation that served. A confirmation is not enough: no operator knows of a zeroed commit,
whose write the successor may have. It costs nothing.

**Test.** `AutomaticSalvageTest.ReturnedMirrorStoresNoUnacknowledgedWriteOfTheSuccessor`.
It fails without the fix.
