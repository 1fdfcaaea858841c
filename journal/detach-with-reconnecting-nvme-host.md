# `detach` removed a mounted NVMe device whose host was reconnecting

**Found by** a tester (a model), within Linux's reconnect delay after a daemon crash. The file system lost its unsynced data.

**Cause.** The check looked only at open connections.

**Fix.** The export tracks each host from its first IO queue to its shutdown, and saves their identifiers. The first version
tracked only the last controller, and the second saved only whether a host remained. Each let a tester hide a host behind a second one.
After a crash of an older release the host is unknown, and the first that connects is taken for it.

**Test.** `test_detach_is_refused_until_a_lost_nvme_host_has_shut_down` and `test_second_nvme_host_does_not_replace_a_lost_one_after_a_restart`.

**Cost.** One save for each connect and shutdown. After a host that never shuts down, `detach` needs `--force`.
