# Sixteen contradictions in the manual of 1.2.0

A model that read the manual of release 1.2.0 listed them. The product keeps the stronger statement, unless that one was a mistake about harmless behaviour.

| Subject | Outcome |
|---|---|
| An addend after a fence | The product keeps the promise: no write carries the addend of another attachment. |
| Bytes of an overloaded drive, by volume or by attachment | A mistake of `operations.md`. Half is divided each way. |
| The order of large requests | A mistake of `operations.md`. The oldest complete first. |
| Timeouts that the list of known defects omitted | `consistency.md` refers to all of them. |
| An absent target after a site reboot | It is listed as an open bug. |
| Blocks with one copy on `in_sync` replicas | The product reports such a group as degraded, and repairs it. |
| A zeroed commit or a lost completed write | A mistake of `operations.md`. A zeroed record counts as damage. |
| Blocks of an unreadable map page | The changelog promised too much. The remainder is an open bug. |
| An unread last commit | Likewise. |
| A provisioner in the library | A run showed that a provisioner cannot register as a node. That refusal is safe, and `library.md` now names it. |
| An exclusive attachment that its node never received | `consistency.md` omitted its removal, which no application can observe. |
| Daemon state with exports from before 1.1.0 | `formats.md` promises drives and metadata. The daemon's state holds no volume data. **The promise is narrower.** |
| Lost entries of a commit of 9 blocks | A mistake of `recovery.md`. Each commit has two copies of its entries. |
| The cost of `ordered_commits = false` | The option has no effect any more. |
| A drive that is absent at the start | A mistake of `operations.md`. It opens by itself. |
| Devices after a crash of the daemon | `deployment.md` omitted that shared exports fail. **The product does not keep the stronger statement.** |
