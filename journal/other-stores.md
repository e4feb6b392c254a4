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
  (etcd issue 18089). The first version trusted an event that looked live. That was no proof, because no field of a
  response says whether it replays history; the loss was not reproduced. The reader now counts
  keys from the events. If a compaction has reached a batch, etcd's own count must be equal: a dropped delete leaves the
  reader's count too high for good. Refusing every such batch was simpler, but would fail a task that had missed nothing.

## Telling a restored etcd from a restarted one

`etcdctl snapshot restore` keeps the cluster ID and the member IDs, and reuses revisions.

| Sign | Result |
|---|---|
| A hash of the last revision's events | The first version. It missed a cluster that repeats that revision, and one that is compacted at it. |
| Separate hashes of the puts and the deletes | Kept. The puts survive a compaction at the revision; they are then read by a scan, because a watch cannot show that there are none. |
| The Raft index minus the revision | Kept. It never falls in one history, and a restore lowers it by about the snapshot's revision. It shows nothing after a rollback of the disks. |
| The Raft term | Not built. A young cluster and a restored one both have term 2. |
| A checksum of the whole state | Not built. It is exact, but needs previous values in the watch, and a full scan at each failover. |
| A marker key | Not built. The backup would need the right to write. |

One connection reaches one history, so a revision is hashed once for each connection. The reader also compares its own
events with that hash, which exposes two live clusters under one URL. Lost history that only `readCommit` reported used to
stall a task without failing it.

## Backlogs

For each 1,000 revisions that it sends, etcd reads the whole rest of the backlog and holds its writes.

| Step | Result with 700,000 writes of 100 bytes, 100 to a revision, and writes continuing |
|---|---|
| Larger responses in place of fragments, and the hash outside the watermark's 2 s limit | No progress of the checkpoint in 120 s. One pass held the member for 4 s, the watermark timed out and moved on, and the watch followed it and began again. |
| The watch stays on its member, and probes it with a serializable read | Caught up in 58 s |

Both ran once, at a load average of 250 to 350 on 32 cores. The first guess, that the size limit alone was the cause, was
wrong. The log of that run also showed that a canceled watch leaked its buffers. Parallel watches at steps of 1,000
revisions would share the passes; they were not built, because each holds a response in etcd's memory.

They are the next step. With one key in each revision and 1,000 writes/s, the reader went from about revision 40,000 to 166,031 in 120 s,
while etcd reached 413,037: no gain on the writers. With 500-byte values and 100 keys in a revision, the first version had no trouble
either: it caught up in 3.5 s against 5.5 s, with the same lag (p99 0.89 against 0.92 s; one run each, on an overloaded machine).

## One contract suite

An adapter runs the embedded store's suites through a real sidecar feed and an in-process metadata server, in place of
tests of its own. The suites had assumed one record for each offset, and that the delete of an absent key is logged. A
file-based store with gaps in its versions, written from the integration guide in a project of its own, passed as well.

## Measurements of the first version

One run each, both at once on a shared 32-core machine with a load average of 27. Source and target have three
members of etcd 3.4.16, values have 500 bytes, and storage is a directory. Lag was read from `checkpoint.json` every
100 ms for 30 s. Times include the start of the JVMs, and a restore includes reading the target back.

| Keys | Writes/s | Lag p50 | Lag p99 | Lag max | `backup start` | `restore` |
|---|---|---|---|---|---|---|
| 20,000 | 1,000 | 0.17 s | 0.30 s | 0.37 s | 7.9 s | 3.8 s |
| 400,000 | 4,220 of 5,000 offered | 0.20 s | 0.32 s | 0.52 s | 25.3 s | 14.1 s |

## Open

A rollback of all disks that repeats the last revision is still missed. A forward clock step moves the timeline ahead for
as long as the step. No test covers a partitioned member, a clock step or TLS; TLS with authentication was run once by a script.
