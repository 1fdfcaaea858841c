# Administrative commands without io_uring

## Problem

The default seccomp profiles of Docker and containerd deny `io_uring_setup`, so even `volume list` failed in a container.

## Options

None was measured, because these commands move little data.

| Option | Verdict |
|---|---|
| Ship a seccomp profile | Many platforms do not let a user choose one. |
| Send the commands through the HTTP API | `volume verify` and `drive format` need the data protocol and drives. |
| A second `Environment` on epoll | It would repeat the streams, listeners and drives. |
| **Emulate the ring's requests** | Chosen. Sockets use only polls and cancellations, and drives five file operations. |
| Fall back in every process | A target would start a thread for each write, and nobody would notice why it is slow. |

A file operation gets its own thread, because `drive format --force` probes listed drives that may be hung.
The real ring pays one predictable branch for each call.
