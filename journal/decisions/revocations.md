# Refusing a revoked manager from the start

## Problem

Targets and nodes learned of revocations only from a leader, and kept them in memory. After a restart they followed a revoked
manager that answered first, and that manager would never send them the list. Administrative commands never had it.

## Options

| Option | Result |
|---|---|
| Ask a majority of the managers before following one | Rejected: no help with one manager, and it makes a start depend on more than the leader. |
| Short-lived manager certificates | Rejected: connections ignore dates, so that a wrong clock cuts nobody off. |
| Store the list on the drives | Rejected: a format change, and no help for nodes. |
| A text file beside the credential (chosen) | The cluster directory already had it, so commands that use that directory need no step. Peers append what leaders send, off the event loop, and `credential issue` copies it. |

The list is not signed. A compromised leader can thus make peers refuse the other managers for good. It could already do that
through etcd, and the remedy is the same: issue new manager credentials.

No design reaches a peer that has been down since before the revocation and then meets only the revoked manager. The
manual says to copy the file to it.

`test_peers_refuse_a_revoked_manager_whose_metadata_lacks_the_revocation` covers a restarted target, a command and a new node.
