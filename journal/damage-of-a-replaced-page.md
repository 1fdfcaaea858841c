# A merge waited for an operator because of a map page that was no longer needed

**Found by** the simulator, in about one of 10,000 seeds with only damage and crash faults.

**Symptom.** One mirror rebooted, and the other crashed with a damaged map page. It had its witness and every block, but the group waited for
`confirm-drives`.

**Cause.** The log had replaced the page's only block. The store still reported the damage when a checkpoint read the page, and a replica
with a damaged map [proves no mirror](damaged-map-beside-restored-mirror.md).

**Fix.** The store reports a damaged page only if it makes a block suspect.

**Rejected.** A later search for suspect blocks. A merge with a restored mirror replaces them with old data, so their absence proves nothing.

**Test.** `tests/unit/store/replaced_page_test.cpp`.

**Cost.** None.
