# A crash of the daemon during a shutdown lost unsynced files

**Found by** a developer, which is a model, as the limit of [the unit that unmounts](poweroff-during-a-reload-did-not-unmount.md).

**Symptom.** The daemon was killed after `systemctl poweroff`, or in the second before it. No daemon followed, so the dirty data of its devices was never written.

**Cause.** systemd restarts no unit that has a stop job, and each service has one from the start of a shutdown. The failure also completes that job, which lets the network
and the local targets stop.

**Fix.** The unit's `ExecStopPost=` runs the daemon again during a shutdown. The unit stays `deactivating`, so its job and all orderings stay, and the script sends SIGTERM
once that job runs. That also covers a crash in the daemon's own stop. The delay of 1 s has moved from `RestartSec=` into that command. For the milliseconds between the two,
`prepare-shutdown` starts the same script.

**Rejected.**

| Option | Why not |
|---|---|
| `systemctl start` | The jobs of a shutdown are irreversible. |
| No stop job, by `DefaultDependencies=no` | A restart waits for the stop jobs of all units that it is ordered with, so the unit could have no ordering. |
| Only `prepare-shutdown` | It runs after the `_netdev` mounts and their services have stopped, which need the daemon. |

**Cost.** After a crash the unit is `deactivating` for a second, instead of `activating`. The script has the packaged command line and `TWINBLOCK_SERVE_OPTIONS`, but not an
overridden `ExecStart=`. A shared export resumes after no crash, so its file system still loses unsynced data.

**Tests.** `tests/guest/test_crash_in_shutdown.py`.
