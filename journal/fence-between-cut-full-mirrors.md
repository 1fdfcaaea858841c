# A fence never completed between cut mirrors of which one was full

**Found by** a tester, which is a model. A full drive had refused a write that its mirror held, and the two targets were cut from each other.
`volume fence` had not returned after 40 s.

**Cause.** The node that [repairs for such replicas](fence-between-cut-mirrors.md) dropped its "no space" result, and the replica waited for a settle.

**Fix.** The node sends each replica a probe with a flag, and the replica then reports "no space", as after its own repair.

**Test.** `test_fence_completes_between_cut_mirrors_of_which_one_is_full`.

**Cost.** One request flag. Such a fence takes about 10 s, and reads of the refused blocks fail until the link returns.
