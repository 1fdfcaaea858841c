# `detach` removed a mounted NVMe device whose host was reconnecting

**Found by** a tester (a model), within Linux's reconnect delay after a daemon crash. The file system lost its unsynced data.

**Cause.** The check looked only at open connections.

**Fix.** The export tracks each host from its first IO queue to its shutdown, and saves whether one remains. The first version
tracked only the last controller, and a tester hid a host behind a second one.
After a crash of an older release that is unknown, and counts as in use.

**Test.** `test_detach_is_refused_until_a_lost_nvme_host_has_shut_down`.

**Cost.** One save for each connect and shutdown. After a host that never shuts down, `detach` needs `--force`.

**Not fixed.** The saved state has no host identifiers, so after a restart the first host that connects is taken for the lost one.
`test_second_nvme_host_does_not_replace_one_that_a_crash_has_lost` shows it.
