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
| A checksum of the whole state | [Added later](bug-etcd-repeated-restore.md). It is exact, but needs a hash of each key, and a full scan at each failover. |
| `HashKV` at the last revision | Not built. The hash must be stored before the fork, so each watermark would need one, and one took 0.4 to 0.6 s with 136,000 keys. A compaction 100 revisions earlier changed the hash of the same revision, and one at the revision made the call fail. It would show nothing after any compaction. |
| The key count at the last revision | Not built. It took 0.09 to 0.17 s for the same keys, again for each watermark, and misses a fork that only changes values. |
| A hash of the last N revisions | Not built. Each watermark would read N revisions, and N repeated heartbeats would still hide the fork. |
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
wrong. The log of that run also showed that a canceled watch leaked its buffers.

With one key in each revision and 1,000 writes/s, the reader went from about revision 40,000 to 166,031 in 120 s,
while etcd reached 413,037: no gain on the writers. With 500-byte values and 100 keys in a revision, the first version had no trouble
either: it caught up in 3.5 s against 5.5 s, with the same lag (p99 0.89 against 0.92 s; one run each, on an overloaded machine).

### Parallel watches

etcd's source confirms the cause, in a commit from the development of 3.4 and in one after 3.5; the tag 3.4.16 itself was not read. Every 100 ms, `syncWatchers` takes the lock that
writes need, decodes every event from the lowest revision that a watch needs, and gives each watch at most 1,000 revisions. 3.6 reused the events between
scans, and reverted that in March 2026 (etcd pull request 21443). etcd issue 22264 of August 2026 reports the same stall, and its two fixes were open when read.

One scan serves all watches. A reader alone then read 250,000 revisions of one key and 500 bytes, while 64 writers offered 1,000 writes/s to the same member.
The variants alternated three times on one cluster of three members, on four cores of a machine with a load average of 60 to 140.

| Variant | Time, s | Writes/s meanwhile | Slowest write, s |
|---|---|---|---|
| One watch | Only 52,000, 53,000 and 58,000 revisions in 30 | 675, 724, 840 | 0.67, 0.73, 0.65 |
| 16 watches on one stream, one response each | 9.6, 7.7, 7.3 | 735, 727, 853 | 0.67, 0.68, 0.53 |
| **64 watches** | 6.0, 5.8, 4.5 | 506, 428, 596 | 0.98, 0.98, 0.78 |
| 256 watches | 3.8, 3.6, 2.8 | 672, 708, 797 | 1.86, 2.02, 1.42 |
| 16 watches, four responses each | 7.5, 8.4, 8.6 | 674, 557, 737 | 0.68, 0.84, 0.97 |
| 64 streams with one watch each | 5.4, 5.7, 4.4 | 475, 541, 477 | 1.03, 0.95, 0.96 |

- **64, not 256.** A scan compares each event with each watch. With 256, one scan reached the watermark's timeout of 2 s.
- **One stream.** A stream for each watch is simpler, because flow control keeps the order. But etcd limits its queue for each stream. With a reader that
  had stopped reading, the member stayed at 0.6 GB for 120 s with one stream. With 64 streams it reached 8.4 GB in 113 s and was still growing (one run each).
- **A reader starts with one watch.** Its response gives the backlog and the size of a response, and so the number of watches. A live watch is never replaced,
  because its queued events survive a compaction.
- **Memory.** Responses arrive in random order, and the reader drops the highest ones when its buffer is full. A response above the channel's limit halves the
  number of watches, and only a single watch uses fragments.

The other variants were prototypes and are not in the repository. `EtcdBenchmark -DrevisionKeys=1` measured the whole backup on the same cores:

| Adapter | Backlog, revisions | Catch-up, s |
|---|---|---|
| One watch | 320,684 | Timed out after 120 |
| Parallel watches | 291,058, 317,818, 320,616 | 13.6, 19.1, 26.4 |
| The same with `-DbacklogKeys=250000` | 501,171 | 33.6 |

The time is still quadratic. etcd also starts a second scan 100 ms after the first, which is wasted if the stream is still open then.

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

A forward clock step moves the timeline ahead for
as long as the step. No test covers a partitioned member, a clock step or TLS; TLS with authentication was run once by a script.
