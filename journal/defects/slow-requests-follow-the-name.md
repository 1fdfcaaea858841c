# Slow requests followed a name, not its volume

**Found by** a tester, which is a model, in a browser.

**Symptom.** After a rename, `slow-requests --volume` and the dashboard's links gave a volume's requests to the new owner of its name.

**Cause.** A slow request had only the name.

**Fix.** The node adds the volume's id. The leader filters by id, and replies with the current name, or with `NAME~deleted-ID`.

**Cost.** One more field. For a node of 1.2.0 the leader resolves the name when the report arrives, which is wrong if the name has changed owners since the request.

**Test.** `test_slow_request_follows_its_volume`.
