# A large resent discard took more than 10 s

**Found by** a tester, which is a model.

**Symptom.** Beside another node, a repeated discard of 4 GiB took 13 s, and a queue of them much longer.

**Cause.** Such a resend needs a compare-and-write of each block, and the timeout was suspended for it.

**Fix.** The timeout now applies, so the request fails after 10 s. The comparison changes no data, so it can stop anywhere. A faster success needs a lock request for a
range. A read followed by a plain discard was rejected: it could replace a write that another node made in between.

**Test.** `test_large_resent_discard_beside_another_node_ends_within_the_timeout` in `tests/cluster/test_request_timeouts.py`.

**Cost.** A discard of gigabytes that may be a resend now gets an error beside another node, where it succeeded late.
