# `task start` through a coordinator with a wrong keyset stalled the task

Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it showed.** The command exited 0. Every node then reported a wrong keyset, and the task never published.

**Cause.** The first permitted key came from the coordinator that answered, and nothing compared it with the keysets of the nodes.

**Fix.** `KeysetCheck` asks up to nine nodes to encrypt an empty plaintext, and refuses the task if most of those that answer have another
primary key. One matching node is not enough, because it may share the coordinator's host and file. The nodes decrypt nothing for the
caller, and the associated data differs from that of every stored object.

Status also names an owner with a wrong keyset now, among the servers that cannot upload. It used to do so only during a base snapshot.

**What remains.** If no sampled node answers, as before their upgrade, the task starts unchecked.

**Cost and test.** A hung node delays an encrypted start by 3 s. The owner reads `keys` once more every 10 s. `OwnerKeysetIT` checks the
refusal and the status.
