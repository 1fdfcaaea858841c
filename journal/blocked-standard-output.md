# A blocked output pipe stopped all IO at a planned restart

**Found by** a tester (a model), with `serve VOLUME` piped into a blocked logger.

**Cause.** The event loop's thread printed the endpoints.

**Fix.** Another thread writes them, without stdio, whose flush would block the exit.

**Test.** `test_restart_with_a_full_output_pipe_stops_no_io`. **Cost.** None.
