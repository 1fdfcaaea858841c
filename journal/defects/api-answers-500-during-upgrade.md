# The API answered 500 during an upgrade

**Found by** a tester, which is a model, on real processes.

**Symptom.** While a target still ran 1.1.0, a rename got the right message with the status 500.

**Cause.** The mapping of error codes had a default, which `kUnsupportedVersion` reached.

**Fix.** It is 409, like the other conflicts with the cluster's state. The switch lists every code, so the compiler reports a new one.

**Cost.** None.

**Test.** `test_api_answers_409_to_a_request_that_needs_the_upgrade`.
