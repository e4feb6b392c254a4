# Backing up a store without timestamps: etcd

`ChangeFeed` assumes a cursor, a retention hold and wall time inside the store. etcd has none of them.

## Decisions

- **One `ServiceLoader` interface with two kinds.** A `SidecarAdapter` needs only a client API. An `EmbeddedAdapter`
  keeps predecessors and file ingestion. One interface with optional methods would have let an adapter compile
  without being usable. The sidecar presents a source as a `ChangeFeed`, so the agent, owner and read path are shared.
- **A timeline in ZooKeeper maps versions to timestamps.** With each sidecar's own clock, two sidecars would upload
  different records for one revision. With revisions as timestamps, lag and retention would have no time.
- **No progress notifications.** They can overtake events (etcd issue 15220). A linearizable read gives the revision,
  and the reader waits for every revision up to it on a watch of all keys. A partitioned member can only stall that.
- **A compaction at the next revision is lost history.** It drops that revision's deletes without canceling a watch
  (etcd issue 18089), so the watch starts one revision early.

## Measurements

One run each, both at once on a shared 32-core machine with a load average of 27. Source and target have three
members of etcd 3.4.16, values have 500 bytes, and storage is a directory. Lag was read from `checkpoint.json` every
100 ms for 30 s. Times include the start of the JVMs, and a restore includes reading the target back.

| Keys | Writes/s | Lag p50 | Lag p99 | Lag max | `backup start` | `restore` |
|---|---|---|---|---|---|---|
| 20,000 | 1,000 | 0.17 s | 0.30 s | 0.37 s | 7.9 s | 3.8 s |
| 400,000 | 4,220 of 5,000 offered | 0.20 s | 0.32 s | 0.52 s | 25.3 s | 14.1 s |

## Open

An etcd that is restored with the same cluster ID, and passes its old revision unobserved, looks like a continuation.
A hash of the last commit in each cursor would detect it. A forward clock step moves the timeline ahead for as long
as the step. No test covers a partitioned member, a clock step or TLS.
