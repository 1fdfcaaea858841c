# `detach` removed a mounted NVMe device whose host was reconnecting

**Found by** a tester (a model), within Linux's reconnect delay after a daemon crash. The file system lost its unsynced data.

**Cause.** The check looked only at open connections.

**Fix.** The export saves the last controller that connected an IO queue, until its host shuts it down. After a crash of an older release that is unknown, and counts as in use.

**Test.** `test_detach_is_refused_until_a_lost_nvme_host_has_shut_down`.

**Cost.** One save for each connect and shutdown. After a host that never shuts down, `detach` needs `--force`.
