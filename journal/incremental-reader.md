# One incremental reader of the log

## The problem

A standby and a change feed both need the writes of each newly published period, several times a second. Every read began at the
last compaction, because reports are deltas and the proof needs all footers since then. With 90 s of log from three nodes, a read
of the last 250 ms took 7.1 s and 24 CPU-seconds. At 300 nodes the uncompacted log has up to 80,000 objects.

## Options

| Option | Why not |
|---|---|
| Poll the ordinary scan | The cost above, for each period |
| Apply each segment's records up to the checkpoint, without a proof | A prototype was wrong at 4 of 300 times without the join of stored locks. It also cannot notice a lost object. |
| Keep the proof, and read the open objects again for each period with the existing filter and join | It reuses the most code. But an object stays open until its locks expire, so at full size each period would read about 2,000 objects (calculated). |
| Keep the proof, and spill the records that are ahead of it to disk | A rollback uploads gigabytes with one future timestamp. One sorter would copy them in each period, and a sorter for each period has no bound on memory. |
| **Keep the proof and the pending writes in memory, and treat that as an accelerator** | Chosen |

`LogTail` either proves a period or gives up. It gives up when its pending writes exceed its memory, when its listings leave a
gap, and at any fork. `ChangeFollower` then reads that period with the ordinary scan, which spills to disk, runs further passes of
the proof, reads compacted logs and names damage. So the tail needs none of those mechanisms, and both commands fail with the same
messages. The price is that a period which exceeds the memory costs two reads of the uncompacted log.

## What the tail must get right

- **It delivers only up to the lower of the proven and the published time.** The proof runs ahead, and such a time can still belong to a fork.
- **A later checkpoint can invalidate what it has read ahead.** The ordinary scan omits a segment whose entries the published lineage has lost.
  The tail may have read that segment before the loss was published, and the segment alone can prove the next published time. Waiting for the
  conflicting segment, the first plan, would then deliver a lost write. So each poll adds the published lineages and stream starts to the proof.
- **A lock is kept until its decision or its expiry.** Its late record is at or below the resolved time, and is dropped.
- **Footers stay exact.** The ordinary scan merges the locks of watermarks before its target, which is safe but can prove less than the owner did.
- **A listing cannot resume after its last name,** because a slow upload appears behind it. The tail lists from 1 s before the resolved time,
  and only if the proof is then incomplete from 30 s and from 15 minutes. It needs no timer: everything that a checkpoint relies on is in
  storage before that checkpoint is.
- **A source's versions must rise.** The full check reads from the last snapshot, so the follower runs it only for its first version record
  and for one that does not rise.

Removing the join, the published lineages, the version check or the limit each made tests fail.

## What a tester found

A model ran steady, resumed, paused and copy followers through node and owner kills, a rollback, a storage outage, compaction and a key
rotation. All equaled the ordinary read. It found two bugs:

- **Resuming on a lagging copy hid lost writes.** The follower reused the rule of `backup changes --to`, which takes a time between the parent's
  checkpoint and the child's start for "no change". That is true of this storage, but the consumer had printed later writes from the lost bucket.
  A follower now refuses every time between the restored one and the child's start.
- **A replaced directory stalled it for ever,** because it retried on one handle. It now opens the storage again after each outage, which costs
  one read of the uncompacted log's footers.

## Measured

One run on a 32-core machine that other builds kept at a load of 40 to 100: three nodes, MinIO, 3,000 writes/s with long and orphaned
transactions, and 300 region changes a minute.

| | Checkpoint in storage | `backup changes --follow` |
|---|---|---|
| Lag p50; p99; maximum | 0.41; 0.81; 0.91 s | 0.53; 0.98; 1.13 s |

Its 248,236 lines, from 369 periods, equaled those of `backup changes --to`. It used 55 CPU-seconds in 100 s, where one read of the
same writes took 25. No profile was taken. The likely causes are the sorter that each period creates, with its threads and files, and the
ten polls a second. It has not run at full size. A standby [divides the tail's records among workers](standby-workers.md).
