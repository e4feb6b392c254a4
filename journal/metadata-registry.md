# One znode for the task registry

## Problem

Three decisions race: registering a task at `start_ts`, discarding history up to `retention_ts`, and reserving ranges
for a restore. If the owner computes `retention_ts` from a task list that is a moment old, it can discard the history
that a new task has just been promised.

## Options

These were compared by reasoning. Only the last was built, and none was timed.

| Option | Outcome |
|---|---|
| A znode per task, with a lock | A paused lock holder writes after it has lost the lock. Rejected. |
| A znode per task, and a version znode in every transaction | Safe for writers. But a node needs the live tasks, `retention_ts` and the version *from one instant* to drop dead streams, and that takes a retry loop over N + 1 reads on each of 300 nodes. |
| **One document, changed by compare-and-set** | One read is a consistent state. Every rule is a pure function of `RegistryState`, tested without ZooKeeper. |

The price is a size limit, since ZooKeeper drops a request over 1 MiB. A full registry must still be able to record a
failure, or a stalled task could fill the disks. So registration stops early, at 256 entries and 128 KiB of range bounds.

## What changed after the first version

- **Holds moved into the registry.** At first the owner passed published checkpoints to each `raiseRetention` call, and
  nothing remembered them. Then two readers needed them without backup storage: a node at its backlog limit must fail
  the task that holds the history, and an agent opening a stream on a group created after the task needs a floor that
  the group accepts. `holdTs` serves both.
- **A failure did not raise `intentVersion`.** The checkpoint object ignores a lifecycle change whose version is not
  higher, so `failed` would never have reached storage. Found by reading the two state machines side by side.

## Elections and membership

- A term is confirmed by a transaction with one `check` operation, not by `sync` and a read. A transaction needs a
  quorum, so an isolated ZooKeeper leader cannot answer it.
- Curator's `LeaderLatch` replaces its znode after a session expiry. The epoch is that znode's zxid, so each term gets a
  new latch, and a term ends as soon as the latch's path differs from its own.
- A member's address is a persistent znode. If it were ephemeral, a ZooKeeper session expiry would remove the address of
  a healthy Raft peer, and a restarted process would wait for its old session before it could register.
