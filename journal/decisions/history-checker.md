# History checker

**Problem.** Every fault test ends by checking that each block is linearizable. The histories have up to 64
concurrent clients on one block, sector writes, discards, compare-and-write, and failed writes. A plain search
is exponential in the concurrency, and a checker that times out into "ok" is worthless.

## Options

| Option | Result |
|---|---|
| Check each sector as a register with unique values (polynomial) | Not built. It cannot see a torn block, or two reads that order two sector writes differently. |
| Ordering constraints in an SMT solver | Not built. A new dependency, and millions of operations are beyond it. |
| Depth-first search with pruning from unique write ids | Chosen. |

"ok" is reported only for a constructed order, so a pruning bug can cause a false alarm but not a false pass.
The unit test compares the checker with an unpruned search on 100,000 small mutated histories.

## What made the search fast

Timings are of one generated history of 200,000 operations on one block, 64 clients, on a busy 32-core machine.

| Step | Result |
|---|---|
| Append matching reads at once; never overwrite a value with pending readers; drop choices whose writes are all dead; earliest deadline first | Undecided after 2 million backtracks |
| Also: refuse to overwrite zeros that a reader still needs; of two equal discards try only the earlier | Still undecided, at the same place |
| Also: try discards last, then at once every write whose readers saw zeros | Decided; 100,000 operations take 0.12 to 0.27 s |

The wrong guess was that the search lacked pruning. It lacked the right order: zeros are the only value that is
not unique, so a discard is a resource, and spending it early fails many steps later.

Proving that no order exists is slow when zeros and miscompares are included. After 20,000 backtracks the checker
therefore tries a relaxed problem without those observations, which proves a stale read quickly.

Two simulator seeds exposed the cost of failed writes that nobody observed, each of which may or may not have
happened. One took 15 s, until a failed state also counted as failed with fewer such writes left. The other stayed
undecided, until the checker tried four short searches (failed writes first or last, greedy or exact) before the long one.

## Known limit

With partial discards (half of all discards) and 32 or 64 clients on one block, 7 of 12 generated histories of
100,000 operations were undecided after 300,000 backtracks; without them, 0 of 12. So
`--sector-discard-weight` is 0 by default. The simulator, whose histories are short, uses them.
