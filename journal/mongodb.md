# Backing up a sharded MongoDB

## Problem

No outside store with shards could use the product: etcd has one log. MongoDB has transactions across shards, ranges that move, and an oplog for each shard.
A prototype had shown the rules that match the server's own snapshot reads, and [the boundary](store-boundary.md) had merge records, range deletes and shards that come and go.
This entry has the decisions that the prototype, which kept everything in memory and never restarted, had not needed.

## What is stored

The backup has what each shard physically holds, orphans included, and the routing table. A restore keeps a document if its shard owned it at that time.
Change streams were ruled out earlier: 211 of 1,553 events of prepared transactions arrived after the resume token had passed their commit time.
With physical records, resharding, `movePrimary` and migrations need no code. The price is that a moved range is uploaded again.

| Base snapshot | Why not |
|---|---|
| Through mongos, which the role `backup` permits | Each row must be assigned to a shard at the page's time, no migration may run at the start, and a diff of an orphan has no base. A missing base could then never count as damage. |
| **From each shard directly** | Chosen. It needs the action `issueDirectShardOperations`, which permits no write. |

The role `backup` was not enough in two more ways. It cannot read `system.views` by UUID, and the role `restore` cannot update a progress record. A test runs with exactly the manual's roles.

## A watermark without a second tail

The prototype took its watermark from the same cursor that read the records. The boundary asks for the watermark first, from any process.

| Option | Why not |
|---|---|
| A second tail of the oplog, for prepare entries | It has state that a failover must rebuild, and doubles the scan. |
| The last entry alone, with a reader that waits | Right, but one stuck transaction would fail every flush of the shard. |
| **A no-op with `w: majority`, then the prepared transactions in `config.transactions`** | Chosen. It has no state. |

The list only keeps the reader from waiting. The reader tracks each prepare entry itself and returns nothing past an undecided one, so a wrong list cannot lose a commit.
A test gives it a later time while a commit is delayed. That test found that the reader then waited for ever, because the no-ops kept it busy.

**A reader that starts at a time** must know the transactions that were prepared before it and commit after it. Nothing bounds their age, and the server refuses snapshot reads of `config.transactions`.
So it lists those that are still prepared, and lets the server search the backlog once for the commit entries of the others. The same search finds a decision when more than 16 MiB wait behind a prepare, so the buffer needs no disk.

Each query is a plain cursor whose first entry must be the last one read. A tailable cursor would save one round trip for each flush, but would need the same check after every error.
A position is the entry's time, term and wall time, not a hash: an entry can have 16 MiB, and a restored server writes the same time and term at another wall time.

## Shards have no numbers

A shard's group and its time of addition must stay the same for the life of a task, which outlasts the config server's oplog.

| Option | Why not |
|---|---|
| A hash of the name | A shard that is added again would continue its old stream. |
| `topologyTime` in `config.shards` | The removal of another shard can change it. |
| A collection of our own in the source | The backup's user would need to write. |
| **The sidecars store the directory, and the adapter continues it from the oplog** | Chosen. Each result is checked against a snapshot read of `config.shards`. |

A removed shard's last rows stay in the backup, because a sidecar can learn of the removal after it has uploaded that time. They are its catalog and its orphans, and no restore selects them.

## Keys

A scan must return rows in key order and resume at a key, so the key has the order of the `_id` index. A decoder for that encoding would be as long as the encoder, and impossible for a key that ends in a hash.
Instead each page leaves its last `_id` in a cache. After a failover the scanner walks the index once to find the key again.

The test with 71 `_id` values of every type failed at once: **a scan with `min` and no `max` ends before `MaxKey`,** and `min: MaxKey` is an error. The prototype had the same loss.
A collection with a collation has another index order. Refusing it would refuse the whole cluster, so the server sorts it for each page, which is slow and right.

A delete from `config.collections` only marks the record. The shards drop their parts afterward, and for those moments the primary shard's part would pass for a whole unsharded collection.

## Restore

`BatchTarget` writes rows under their stored keys and reads them back in key order, and neither holds here. `LogicalTarget` has steps before and after the rows, and a checksum for each namespace.
A repeated insert fails with a duplicate key, which is ignored. The prototype's study proposed to read and compare such a document, but the checksum already finds two documents with one `_id`.
TTL indexes are built without their TTL, which `collMod` adds after the comparison.

## Lost history

An outage that is longer than the source's log used to end the backup until an operator acted. Now the owner replaces the failed incarnation in one step of the registry.

| Decision | Alternative, and why not |
|---|---|
| A new incarnation | A window with a hole would have changed every reader, the compactor and the copy. The price is that `--to latest` asks for `--incarnation`. |
| Only after a discarded log | After a restore or a replacement the source may be the wrong one, and an operator is at work. |
| `backup start` marks the task on the metadata servers | The first version had a key in `cluster.toml`. It missed every directory that already existed, which the reproduction with Kubernetes showed. |

## Sharing the shards

A sidecar with more than an even share resigns one group at a time, and each group only once for each set of live sidecars. A fixed assignment by hash
would hand a shard back to a sidecar that is live but cannot upload, every ten seconds.

## Measurements

`MongoBenchmark` ran three times on an otherwise idle machine with 32 AMD EPYC cores, with two shards of one member each and file storage. One run exceeded its limit of 150 s and printed nothing, so the table has the other two.

| Quantity | Target | Runs |
|---|---|---|
| From a commit's acknowledgement to its publish, with 75 transfers/s and 15 migrations | p99 ≤ 1.5 s | p50 0.27 s in both; p99 0.48 and 0.47 s; at most 0.53 s |
| Writes for each CPU second of the sidecars, from a backlog | ≥ 50,000 | Inserts of 260 bytes: 130,000 and 139,000. Updates, six times: 100,000 to 130,000. |
| The servers' CPU for the backup, as a share of that for the writes | ≤ 3% | Inserts: 2.7% and 2.6%. Updates: 2.4% to 3.1%, with a median of 2.8%. |
| A restore of 1 million documents with two indexes besides `_id` | 1.3 times as fast as `mongorestore` | 8.4 and 8.7 s. `mongorestore` into a collection that was sharded first: 28.7 and 29.6 s with its default of one worker, **7.0 and 7.4 s with eight.** |

The cost to the source is CPU time for bulk writes, which are the cheapest; throughput itself was not compared. An idle backup costs the four servers 0.05 cores in all, because it flushes four times a second also without writes.

**The restore misses its target against a tuned `mongorestore`.** The guess had been that large unordered batches would win, as they did by 1.5 times in the prototype on four cores. With 16 cores both programs take the same 35 s of the servers' CPU,
and ours also starts a JVM, reads the catalog, and reads every document back. Those parts were not timed separately. Rows also arrive in the order of the source's shards, so a hashed key keeps only one target shard busy at a time;
reading the shards' ranges side by side is the next thing to try.

## Tests

A test hung once in `reshardCollection`, because an earlier test had left a killed member down and an index build waits for every member. Moving a range back to its donor waits 15 minutes for the orphans, unless the first move had `waitForDelete`.
Only release 8.3.7 was run. Release 8.0 lacks `rawData`, which the restore sends, and is refused.

## Bugs that a testing model found

**A replica set that became a shard kept its checkpoint advancing,** and an export had 100 of 200 documents. The kind of the source was read once for each process.
Reading it again at intervals would leave a window. `addShard` inserts `shardIdentity` before any data can move, so each read of the directory now looks for that document after its no-op.
The reader also fails at the insert itself, which covers a conversion that was reversed during an outage. The task does not restart, because it needs another URL.

**A time within `convertToCapped` restored an empty collection.** The server deletes the entry in `config.collections` and inserts it again. In between, the restore took the primary shard's collection,
which is an empty placeholder after `moveCollection`. A rename over an unsharded collection likewise gave a state that was neither the one before nor the one after.
The cause of both was a fallback where the primary shard's catalog and the routing table disagree. The restore now refuses such a time, except during a resharding, in which the routing table decides.
This also refuses the moment of a harmless rename, because the catalog does not record whether it replaced a collection. One case is left: after the data shard has executed a drop,
the placeholder looks like an empty collection that has left the routing table. It was restored empty, until [the restore also read the commands in progress](bug-mongodb-drop.md).

**Three options failed a restore on every attempt.** A capped collection can exceed its cap, which only an insert enforces, so the target evicted documents. An index with `prepareUnique` that supports the shard key
rejected the duplicates that it had kept in the source. And `collMod` cannot add a TTL to an index of a time series. Every option that deletes or rejects documents is now set after the comparison, and that index is built then.
`shardCollection` also adds the index of a hashed shard key that the source had dropped. The server refused `skipHashedShardKeyIndexCreation`, which is behind a feature flag in 8.3.7, so the restore drops that index again.

**A resumed restore lost options and views** if the operator had dropped the partial database: the inserts created the collections implicitly, and the comparison covers only documents.
Creating them again would repeat `moveRange` on chunks that the balancer may have changed, and would not write the skipped rows. So a restore refuses to resume if a name is missing.

**`task wait` succeeded for a time in the gap of an automatic restart,** because it compared the time only with the new checkpoint. It now fails for every time before the start of such an incarnation.
That includes times that an earlier incarnation has, because the gap record describes only the last of several restarts.
