# A libnbd proxy that served its client through pipes counted as a direct client

**Found by** a tester, which is a model.

**Symptom.** The proxy ended before it forwarded a reply, and its client's resend replaced newer data.

**Cause.** The inspection of a libnbd program looked only for sockets.

**Fix.** The program is also a possible relay if it can receive through a pipe from another process, and reply through a second one. An input is the standard input, an
inherited pipe or a FIFO. A pipe of which it holds both ends is none. The standard input of `nbdsh` has its commands, and does not count.

**Rejected.** Counting every pipe. A program that runs a child with captured output has the same descriptors as one whose child is its client, and so has each worker of pytest-xdist.
Their repeated writes would fail with no fault. Whether the pipe still has a writer proves nothing, because the client's side may have closed it already.

**What remains:** pipes that the program has created or duplicated itself, and a proxy that runs inside `nbdsh`. Take one program that writes what its child prints, and exits.
Either the child waits for a reply and resends, or it does not. The daemon gets the same bytes, and the process has the same descriptors. The difference is only in the
program's code, as it is for a proxy that uses files or shared memory. Waiting and recording reveal nothing about that, and an error fails every program that has a child.
`serve --nbd-peers relay` supplies the fact.

**Cost.** A libnbd script other than `nbdsh` whose standard input and output are both pipes, as under `ssh`, is a possible relay. It should end with `NBD_CMD_DISC`.

**Tests.** In `tests/cluster/frontend/test_libnbd_clients.py`, `test_write_that_a_program_has_received_through_a_pipe_may_be_resent` was the expected failure, and the tests of
inherited pipes and of a FIFO failed before the fix. `test_write_of_an_exited_program_with_piped_input_can_be_repeated` had the same descriptors as the first and the opposite
assertion, so it is now two tests, with one pipe each. The expected failure is `test_write_that_a_program_has_received_from_its_child_may_be_resent`.
