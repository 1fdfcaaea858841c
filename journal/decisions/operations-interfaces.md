# Local processes, remote restarts and the HTTP API

## Is a local process running?

`cluster up` must start only stopped processes, also a moment after `kill -9`.

| Option | Problem |
|---|---|
| pid file and `kill -0` | True for a zombie, which a container's process 1 may never reap, and for a reused pid. |
| A lock on the pid file, inherited by the child (chosen) | Still held while a killed process is exiting. |

So `cluster up` also reads `/proc/PID`: with a fatal signal pending, the exiting flag set, or the thread name that a
planned stop sets, it waits for the lock. The new process retries its ports and drives for 10 s, because io_uring
releases files after the process has gone. Readiness uses systemd's notification protocol, which the units need anyway.

160 targets of 10 sparse 4 TiB drives on tmpfs, on a busy 32-core machine: `cluster up` 1.3 s, `cluster status` 0.3 s,
`cluster down` 0.2 s; 2 MiB of file per drive and 29 MiB resident per idle target.

## Restarting remote processes

A "restart yourself" message would make `cluster restart` need no arguments. It was not built: it adds a remote kill
switch to every process, cannot start a stopped one, and duplicates the service manager. `--exec` takes the operator's
command. Names and hosts come from the cluster, so they reach the shell as variables and are never substituted into the
command text.

## HTTP server

cpp-httplib serves each connection on a pool thread, and the pool's queue has no bound in the packaged version. That
does not meet "bounded memory and time for unauthenticated peers", and a pool in each of 160 local targets is wasteful.
Boost.Beast has limits on headers, body and time, on one thread. cpp-httplib remains the etcd client.

Each shard fills its own sink during a scrape and the HTTP thread formats the text, so no shard waits for another.

## Browser authentication

| Option | Problem |
|---|---|
| Client certificates only | Importing a key into a browser is awkward, and gives it full rights. |
| Session tokens in the manager's memory | Lost at each failover and restart. |
| An expiry time signed with the administrator's key (chosen) | The token is long, because it carries the certificate. |

The signed token needs no state, is read-only, and ends with the revocation of its signer.

## Bugs found

- `--overcommit nan` passed CLI11's range check, created the directory and failed in the manager. Found by
  `test_bad_arguments_change_nothing`.
- `cluster recover-metadata` lost all revocations, because drives do not store them. Found while writing the security
  page. The cluster directory now records them, and the command applies them again
  (`test_revocation_survives_the_loss_of_the_metadata`).
- `drive drain` could return early: a replica leaves a drive's count when its move starts, not when it ends. Found by
  reading the manager's code. The command waits for the state `drained`.
- Following `docs/guide/deployment.md` on a minimal Debian 12 under systemd, in QEMU with kernels 6.1 and 6.12, found three
  faults that the package test could not:
  - The standard kernel has no ublk driver, so `attach` printed an NBD URI and `mkfs` failed. The page now passes
    `--frontend nbd-device`.
  - Debian 12's udev does not probe ublk devices, so `LABEL=` in `/etc/fstab` timed out. The package has a rule for it.
  - On a server with all roles, shutdown stopped the targets before the node daemon, which then waited 30 s to detach.
    The units are now ordered.
