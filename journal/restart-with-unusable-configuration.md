# A planned restart accepted a configuration that no manager accepts

**Found by** a tester (a model). With a malformed `source_address`, IO hung. With a revoked credential, the exports failed.

**Cause.** The check only loaded the files.

**Fix.** The old process connects with the new configuration and needs a leader's answer to a request that changes nothing. It serves IO meanwhile.
The first version used the daemon's event loop and 5 s, and refused a valid restart in an overloaded guest.

**Test.** `test_restart_is_refused_if_no_manager_accepts_the_configuration`. **Cost.** No planned restart during a manager outage.
