# A request during a planned restart took two timeouts

**Found by** a model that reviewed the simulator's exemptions.

**Symptom.** A request arrived while a planned restart waited for IO to an unavailable volume, and failed after 19.8 s.

**Cause.** Its timeout started in the next process.

**Fix.** During the drain, the daemon samples the held input of each connection and ublk queue, and probes each group. The next process deducts a request's wait
from its timeout, in full as far as one of its own groups did not answer. Any other request keeps 5 s: a full deduction would fail the IO of every healthy
export, because the drain for one unavailable volume takes a whole timeout.

A tester, also a model, showed that large writes behind a full socket still took two timeouts. The NBD requests that follow a partly held large one within 1 s now get its wait.

**Test.** `tests/cluster/test_held_requests.py`, and `tests/guest/test_device_stalls.py` for ublk. The simulator's G5 now counts the last 4.75 s of each drain.

**Cost.** One probe of each group every 250 ms of a longer drain. Three optional fields of the state that passes to the next process. A new request in that second can fail early:
it keeps only 5 s, or less if its group was unavailable. The simulator showed this in seeds 21500108303, 21500146223 and 21500149017 (`--destroy-data`). They pass without the rule,
but large writes then take two timeouts again. `KnownIssueOfHeldInput` is expected to fail.

**Not fixed.** A request can take 5 s more than the drain if its own group fails only at the end of a long one. Any other request that waits in its client
has no known arrival time. The next process's wait for a manager does not count either. The simulator omits those times.
