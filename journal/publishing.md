# Publishing alliance.toml

## Problem

Every node must list a peer that its writes can reach, so the 61st fleet made 72 operators edit a file. With `for_each`, a file that a node
adopts by itself could also extend a member set, and so create shares that nobody agreed to. The options were compared on paper.

| Question | Chosen | Rejected |
|---|---|---|
| What a node adopts | Only the table of nodes. Groups and sets are never read from a publication, so consent needs no further state. | Replacing the local file and recording consent per group: every reader of the file would need that record. |
| The version | The time of signing | A key in the file: a forgotten increment gives one version two contents. The price is that a clock far in the future blocks later publications until that time. |
| Distribution | The command connects to each node, and nodes compare versions on each new connection. | A protocol message: peers and witnesses would each need a handler, and addresses belong to the transport. |
| A local edit after a publication | A three-way merge per node, against the local file at the time of adoption | Always preferring the publication, which would undo a local eviction. |

A frame between nodes costs one more prefix test and one comparison of names.
