# Fork and exit in the library

## Fork

A child shares the parent's io_uring and sockets, so one call in the child corrupts the parent's requests.

| Option | Result |
|---|---|
| Compare `getpid()` in each call | A system call per submit. |
| A page with `MADV_WIPEONFORK` | Also sees a raw `clone`, but the exit hooks need a fork handler anyway. |
| A counter that `pthread_atfork` raises in the child | Used. |

Closing an inherited node frees nothing, because its destructors would use the parent's ring.

## Exit

The event loop was in a TLS handshake while `exit` ran OpenSSL's cleanup. spdlog's registry has the same hazard.

| Option | Result |
|---|---|
| Only `OPENSSL_INIT_NO_ATEXIT` | No effect if the process has initialized OpenSSL before, and leaves spdlog. |
| An exit handler, registered by the first node, that stops the loops | It would run before the destructor of a global `Node`, which then could not detach. |
| Both, registered when the library is loaded | Used. It runs after the program's handlers and before those of the dependencies. |

The loop's thread is parked instead of joined: ending it would need the pending requests, whose buffers may be gone.
