# A deep NBD queue takes several timeouts (open)

**Found by** a tester, which is a model.

**Symptom.** With one group unavailable, the last of 1,000 writes of 512 KiB on one connection ended after up to 38 s, and writes to available groups waited as long.
With all groups unavailable, 8,000 writes of 4 KiB ended in batches, the last after 98 s. No data was wrong.

**Cause.** The [shared timeout](unread-request-timeout.md) of unread requests decays from the first successful write, even one to another group, so each further batch gets a
longer timeout of its own. It also covers only 512 requests.

**Fix.** None. Both limits exist so that a steady writer gets no errors after an outage. The front end knows neither when an unread request arrived nor which group has
returned, so removing them brings that bug back. A fix needs the availability of each request's groups from the client.

**Test.** `KnownIssueOfDeepQueue` in `tests/unit/frontend/deep_queue_test.cpp` has an expected failure for each cause, and `DeepQueueTest` the same cases without the trigger.
