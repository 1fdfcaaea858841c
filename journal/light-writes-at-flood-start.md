# Light writes took seconds at the start of a flood

**Found by** the flood test on real processes, where the cause had stayed unknown.

**Cause.** Logging each wait showed under 100 ms in the fair queue, and up to 1.2 s in the store. The test's drives allow a burst, as the cache of an SSD
does. During it the store's window grew to 12 MiB, which was then 100 ms of work. When the drive slowed down, each completion shrank the window by only
half of its size, so the backlog was partly refilled.

**Wrong guesses.** The connections' memory limit and the volumes' credit ([overload.md](overload.md)); and that the light volume exceeded its share.

**Fix.** The window exceeds 4 MiB only while requests take under 20 ms, or 2.5 commits. A slow completion cuts it at once to what would have taken 200 ms.

**Tests.** `FairQueueTest`, and `test_light_writes_get_their_share_from_the_start_of_a_flood`, whose longest stall was 327 to 525 ms in four runs.

**Cost.** A drive that needs over 20 ms for 4 MiB keeps that window. What the store already has when a drive slows down still delays other requests.
