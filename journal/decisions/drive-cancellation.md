# Cancelling IO on a hung drive

Destroying a task that had drive IO in flight used to wait for the kernel, which stopped the whole event loop for as long
as the drive hung. The kernel cannot cancel a request that has reached the device, so its memory must outlive the task.

| Option | Decision |
|---|---|
| Each request owns a copy of its data | Chosen. `Drive` keeps its spans, and no caller can get it wrong. It costs one copy per transfer, except on tmpfs. |
| `Drive` takes shared buffers | Not built. It avoids the copy, but every caller must stop reusing its buffers. |
| The memory pool defers freeing a range in flight | Not built. It does not protect a buffer that its owner reuses without freeing it. |

A cancelled write or discard can still take effect, so later operations on that drive wait for it, and the file stays open
and locked until then. The descriptor must stay open anyway, because the request may not have been submitted yet. A loop
that is destroyed waits one second and then leaks the buffers.
