# A restart without the socket file replayed a write from before a fence

**Found by** a tester, which is a model. The restart design had listed it as remaining.

**Symptom.** `serve VOLUME --nbd SOCKET` crashed with a write of QEMU unanswered, and another node took the volume over. A supervisor removed the stale socket and
restarted `serve`. QEMU's resend replaced the other node's block.

**Cause.** The daemon took a missing socket file for the operator's statement that the clients had stopped. It dropped the saved exports and the restrictions of their names.

**Fix.** That statement is now the flag `--forget-nbd-clients`. Without it, a start resumes as if the file existed, and exits if an export cannot resume. If it names
other volumes, it drops the old exports and keeps their restrictions. A missing file still counts after a reboot, which has ended the local clients.

**Rejected.** A new export name whenever the file is missing: under such a supervisor QEMU could not reconnect after any crash.

A supervisor that also deletes the state directory needed [a record in the manager](lost-state-directory-let-an-old-client-write.md).

**Cost.** A script that removed the socket to free a name, or to restart a shared export after a crash, needs the flag.

**Tests.** In `tests/cluster/frontend/test_serve_restart.py`: `test_restart_is_refused_if_a_client_could_replay_old_writes` and
`test_export_resumes_under_its_name_after_a_supervisor_has_removed_the_socket`.
