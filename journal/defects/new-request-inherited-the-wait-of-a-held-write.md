# A new NBD request inherited the wait of a write that a planned restart had held

**Found by** the simulator: a valid write failed before its timeout. Seed 8200052474 at commit 1102b08e, whose write failed after 8.7 s, has the same trigger; it was not replayed.

**Cause.** A client that is blocked in the send of a large write has its next requests waiting too, so they [share its wait](front-end.md#a-request-during-a-planned-restart-took-two-timeouts).
The daemon assumed that of every request in the following second.

**Fix.** A blocked client sends its next request at once. So the sharing ends once the input has been empty for 100 ms, or if the request follows a success on an idle connection.

**Cost.** If such a client is not scheduled for 100 ms, its next request gets a second timeout.

**Not fixed.** A new request within 100 ms of a held write that is stalled or has failed cannot be told from a blocked one.

**Tests.** `HeldInputTest` in `tests/unit/frontend/held_input_test.cpp`. Three of its tests failed without the fix.
