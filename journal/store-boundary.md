# One extension of the boundary, for stores like a sharded MongoDB

## Problem

A prototype that tailed the oplogs of a sharded MongoDB matched the server's own snapshot reads, but it could not be written against `ChangeSource`:

| The store | Release 0.6.0 |
|---|---|
| Logs an update as a diff. Post-images cost the source 42% more CPU for each update. | A record is a complete value or a delete. |
| Drops a collection without logging its keys | No delete of a range |
| Keeps old versions for 300 s, which is less than a scan takes | A snapshot has one time. |
| Adds and removes shards, each with its own log. One can be down while the others' logs roll over. | Fixed partitions with one common watermark |
| Keeps every ID and term when a shard is restored from files | `Lineage` compares epochs. |

The compactor is about to get tiers, so the meaning of a record had to be fixed first. Three constraints held throughout: release 0.6.0 must refuse what it cannot read,
an ordinary record must not pay, and an adapter of 0.6.0 must compile unchanged.

## 1. Merge records

A merge record has an operand instead of a value. It uses the fourth state of the two bits that [leases](etcd-leases.md) took, and the 16 bytes that follow
a lease's value hold the name of its operator. `Records.getSize` so changes from `== 2` to `>= 2`, and everything that moves records as bytes is unchanged.
A reader finds the `MergeOperator` of that name with `ServiceLoader`.

| Option | Why not |
|---|---|
| The sidecar reads the complete value | About 120 µs for each update on MongoDB, and impossible once it is 300 s behind. |
| The sidecar keeps a copy of the store, and applies the diffs | It would need the store's disk size, and a failover would need that copy. |
| The operator's name in `checkpoint.json` or the manifest | The first is not authenticated. With either, a task could never change its encoding, and every reader would have to pass the name down. |
| Operators that combine two operands, as in RocksDB | A log keeps every version, so nothing could be dropped. |
| Snapshots keep the chain, so that no compactor needs the adapter | A chain would grow for ever, and retention could free nothing. |

**The rules for a tier.** A log is a set of records and range deletes. To combine logs, take the union of both. That needs no base and no adapter.
A sort that only serves one state may drop what is older than the newest put or delete of a key (`VersionPolicy.MERGE_CHAIN`). That is right for any
subset of the inputs, in any order. Only the last merge, which sees the snapshot, applies operands (`StateResolver`). A snapshot or an image holds only puts.

Records are stored newest first and apply oldest first, so a chain above 256 KiB goes through a temporary file. The result has the time of the newest operand.
A put may replace a merge record of the same time, because a snapshot page can be read at exactly that time.

**A missing base is damage.** The exception is a write to a row that no scan returns, such as an orphan of a migration. Ownership is known only from
the routing table, which a compactor cannot interpret. So the adapter decides at capture and says so in its operand, and `permitsMissingBase` reads that. Dropping all
chains without a base would lose a row silently, and keeping them would let orphans grow without bound. Whether MongoDB marks every write to an orphan
with `fromMigrate` was not tried.

`VersionPolicy.NEWEST` is unchanged, and a cursor without a resolver throws at a merge record. So a reader that nobody has adapted refuses, and never takes an operand for a value.
The nodes of the bundled store are such readers.

## 2. Range deletes

| Option | Why not |
|---|---|
| A record at the first key | Narrow reads, slices and block indexes all assume that a record affects only its key. Each would miss it silently. |
| A record under the empty key, beside the versions | Every read would need a second pass over the log, also for etcd. Two shards could collide on one time. |
| The sidecar lists the keys | They are gone when it sees the drop. |
| **A list in the segment's footer and in the compacted manifest** | Chosen. Every read already opens all of those for its proof, so it costs no request and nothing for each record. |

A range delete erases the versions that are strictly older, so one transaction can drop a range and write into it. A snapshot applies it and does not keep it.
The cost is that readers hold all range deletes since the snapshot in memory. That suits drops of tables, and not a store that deletes a range in every transaction.

A footer's unknown field is ignored by release 0.6.0, so such a segment or manifest has format version 4. The times of range deletes also count wherever the times of a
segment's records do. Otherwise compaction would pass a segment whose only later write is a range delete.

## 3. Pages with their own times

The base snapshot keeps `snapshot_ts = start_ts`, and the log starts there. A page that is read later stores its rows with the page's time. From the time of the last page on, the
newest put or delete of each key is right: a key that changed before its page has a newer row or a logged delete, and later operands apply to that row.
Files and the manifest record that time as `restorable_ts`, and the owner publishes nothing below it.

| Where readers learn the earliest time | Why not |
|---|---|
| The window | A coordinator may lack the right to write it, and three paths rebuild it from a listing. |
| A field of `checkpoint.json` | Every transition, copy and repair would have to carry it, and it is in clear. |
| The manifest alone | Opening a backup would need one more request, and the keyset. |
| **The manifest's name, checked against its content** | Chosen. Everything that refers to a snapshot already carries that name, and a renamed manifest is damage. |

The first compacted log reaches at least that time, however long the scan took, and so does every later snapshot.

## 4. Groups that come and go

`ShardedSource` has native timestamps, so it needs no timeline. Each shard is a group with one region. One more group, the **directory**, has no records. It reports
every key outside the shards that exist, up to the time at which the list of shards is known to be complete.

- A new shard's range leaves the directory's report before the time of its addition, so it is a gap until the shard reports. A shard that nobody has heard of is covered in the same way.
- A removed shard's range returns to the directory with a `Predecessor`, which counts only once the shard's log is stored up to the removal.
- Ranges that overlap are refused, because the coverage map would follow the faster shard. No range or group number is ever used again.

The owner, the coverage map and the proof of a restore did not change.

| Option | Why not |
|---|---|
| An adapter implements `ChangeFeed` | Each adapter would write the coverage rules again, and they are where a mistake publishes a wrong time. |
| The config server's group covers the unowned keys | It ties the rule to one store. With a directory, the routing table is an ordinary shard. |
| Offsets are positions in the shard's log, with a cursor of three parts | A cursor would have to be stored for every offset at which a segment can end. |
| **Offsets are commit times** | Chosen. A cursor is one number, and `checkpoint.json` already has it, so the sidecar stores none. |

The price is that the adapter sorts: it holds back the commits after an open prepare, and a prepared transaction that hangs stops that shard's uploads as well as the checkpoint.
A new reader has to find the earlier entries of a transaction that commits after its start, as `prevOpTime` allows.

**A new shard's snapshot is the start of its stream.** Its rows at the time of the addition are puts of that time, one for each offset below it. They are
therefore proven, compacted, copied and expired like any record. A second kind of snapshot in the window would have needed a rule in each of those. Numbering the rows
makes two sidecars agree whatever their page sizes. A sidecar that takes over has to count them again, and all are read at one time, so this suits a shard that starts nearly empty.

The sidecar does not delete a removed shard's range by itself. It could learn of the removal after it has uploaded that time, and waiting for the directory would let the
config server stop every shard's uploads. So a shard is empty at its removal, or its adapter logs a range delete.

## 5. Lineage by hash

A shard's watermark has opaque positions, such as the hash of the last entry. The sidecar records each watermark on the metadata servers, by compare-and-set, before it reads
anything up to it, and only after `isContinuation` has accepted it. Each batch and page is checked against the recorded watermark. A break raises the shard's origin,
which fails every older task and no newer one.

| Option | Why not |
|---|---|
| The hash in the cursor | The cursor trails the uploads, so a shard that is restored to a point between the two passes. |
| The hash in each segment's footer | The newest segment can land after a successor has looked for it. |
| A hash in `Lineage` | The owner compares two lineages without I/O. Two hashes of different entries say nothing without the store. |

It costs one write to the metadata servers for each shard and flush. If those servers lose writes and a shard is restored as well, the break can go unnoticed.

## Not built

- An operand has at most 16 MiB, like a value. A transaction with more diffs for one key fails the task.
- `BatchTarget` is unchanged. A MongoDB restore also needs steps before and after the rows, and a filter that reads the routing table.
- The first sidecar wins every shard's election, and the others only stand by. Status shows no real backlog for a shard.
- `backup changes --previous`, and a restore into the bundled store, refuse merge records and range deletes.

## Tests

`BackupContract` runs a real coordinator and two sidecars on a store that keeps its whole state at every version, replaces those processes, and compares exports, sliced reads, checksums,
the listed and the followed changes, and a copy with that model after each step of maintenance. `PartitionedStoreTest` and `ShardedStoreTest` run it in memory.
The second also has an unreachable new shard, a removed shard whose log is missing, a restored shard and a log that has rolled over. No speed was measured.
