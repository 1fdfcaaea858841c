# Extending the library's API

An engine with a thread per core could not wait for a node in its own loop, blocked in every attach, and had to run the
command line to find a failed node's volumes. The structures of 1.0.0 have no size, so none could take a member. None of the
options below was timed.

| Question | Option | Result |
|---|---|---|
| Growth | Append to the old structures, with two versions of each symbol | An old object file that is linked again would get the new symbol with the short structure. |
| | New structures with `struct_size`, and new functions | Used. A static assertion forbids padding, in which a later member would read undefined bytes. |
| Lists | An array of the caller | Needs a stride, a capacity and a retry. |
| | A visitor, called after the reply has arrived | Used. |
| Source of the lists | The administrative `show_volume` and `list_volumes` | A database node has a client credential, and the volume list has no attachment ids. |
| | A node request, limited to the volumes that the node may attach | Used. `BUSY` already names their holders. |
| Conditional preemption | `last_preemptible_attachment_id` | Also succeeds after another node has taken the volume, changed it and detached. |
| | `expected_attachment_id` | Used. A manager of 1.0.0 would ignore it and preempt, so the connection checks the leader's version at each transmission, not only the first. |
| Descriptor | The ring's own | Has no timers, so the caller would need a timeout from the library for every wait. |
| | epoll over a registered eventfd and a timerfd | Used. It adds two system calls to a poll, a third if the next timer has changed, and one to a batch of submits. A node that never asks for it has none of them. |
| Vectors | One request per buffer | Tears a block that spans two buffers. |
| | A contiguous copy | Used. Gathering in `VolumeAttachment` would save that copy, and is not built. |
| Name of a lock holder | In the refusal of a try-lock | Out of date at the timeout, and a contending writer queues without trying. |
| | A probe of all replicas in the last 500 ms before the deadline | Used. It changes no lock, and also finds a holder that has only another replica's lock. |
