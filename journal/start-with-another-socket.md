# A start with a mistyped socket path lifted the name restrictions

**Found by** a tester (a model). After a fence and one failed start with a wrong `--nbd`, the replacement export had the old name, and
the fenced QEMU wrote to it.

**Cause.** The daemon took the absence of the new path for the operator's removal of the saved one.

**Fix.** Only the absence of the saved path counts, and only if the daemon had recorded the file's identity. A start on another path
is refused while the saved socket exists, because the removal of the second socket would lift the limits of the first. The same
mistake was in two more places: a start that failed after it had opened the listener removed the file itself, and so did a crash
while a planned restart replaced it.

**Test.** `test_start_with_another_socket_path_lifts_no_restriction`.

**Cost.** To move the socket after a crash, the operator must remove the old one.
