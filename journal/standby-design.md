# A standby whose safety is in its groups

## Problem

A lost site meant a full restore, projected at 16 minutes for 40 TB. In a trial of that recovery the old site also restarted and took
writes. A standby must apply the backup continuously, serve exact reads, and be promoted in seconds, while its own regions move and its servers fail.

## Where the applied time lives

| Option | Why not, or why |
|---|---|
| One time for each group, as first sketched | A region can move in the middle of a period, from a group that lacks the period to one that has it. The group's time is then wrong for that region, unless moves wait for periods. |
| The time only in ZooKeeper | A group that loses entries in a forced removal, or metadata from an old disk, gives a wrong read that nothing detects. |
| **A written time for each range, in the group, carried by a move** | Chosen. A group refuses a read past it and a period that leaves a gap, so neither depends on the reader, the election or the metadata. A group that has lost entries is simply written again. |

With that, the reader needs no fencing. Two readers of one history write the versions of each key in the same order, and a record at or below the written time is dropped.
Dropping matters: `putVersion` alone would let a late put revive a key whose delete has been collected.

The metadata keeps only the assigned time, before each period is sent. That is what lets `--to` and `--detach` choose a time that no group has passed.

## How a client learns the time

| Option | Cost |
|---|---|
| Placement returns it with each timestamp | No extra request, but a standby of some ranges would make reads of all other ranges stale |
| Each group answers with the time that it knows | One retry, but two groups differ during a period, so consecutive reads could go back in time |
| **The refusal names the lowest group, and the client asks it** | Chosen. Two more round trips for the first read of a snapshot, only on a standby. |

Its cost is that `Snapshot.getTimestamp()` before the first read fixes the current time, and the read is then refused. A wrong label would be worse.

## Garbage collection

A delayed standby is seeded at a time that the target's garbage collection timestamp passed long ago, and that timestamp never falls. Holding it in the registry, as tasks do,
therefore cannot work. The standby's ranges have their own limit instead, one history window behind the applied time.

## One reader

The sketch had four to eight readers and a sequencer, with each group's leader collecting from every reader. One process that reads, proves and pushes is far less mechanism:
no exchange, no reassignment, and one timeout. The groups, which do most of the work, still apply in parallel. Its limit is one node's network and cores, so it later got [workers](standby-workers.md).

The merge of sorted blocks yields the newest version of a key first, and a replica needs the oldest first. Reversing each key's versions would need all of them in memory, so the reader
inverts the timestamps before the merge.

A period bypasses the changelog, since no task may cover a standby. The exception is a region that is being copied for a move, whose recent writes travel through the changelog.

## The seed and the promotion

The seed is an ordinary restore, run by the elected node. The groups know the standby before it begins, so its commit marks the ranges as written instead of opening them to clients.
The end reuses `OperationMachine`: a promotion is that operation's commit, and `standby stop` its abort. The steps before the commit are a list in one record, which
`PromotionSimulationTest` runs with a crash after every call.

A fence of the source uses the same replicated role as the standby. A restarted node also refuses writes from memory until it has read its tasks' checkpoints, because the fence can be replicated only
once a group has a leader, and by then that leader serves.

## Failback

| Option | Why not, or why |
|---|---|
| A rollback to the promoted time | It writes at a new timestamp, above the successor's records, which the replicas would then drop |
| Find the later writes in the changelog | Its cost follows the difference, but a fenced range would hold the changelog of its whole group, and of each group that it has left, for days |
| **Scan the newest versions on each leader, and undo the later ones from the history** | Chosen. A fence holds only its own history, which cannot grow. The scan follows the data size, so a cluster whose groups have no later commit skips it. |

The undo names its keys in the Raft entry. Paging inside the state machine would diverge, because replicas collect deletes at different times.

## Mistakes

- A read of the current state that stalled for longer than the lag was served at its own timestamp, ahead of the applied time, so the next read went back. Such reads now carry a flag.
- A model that tested the promotion found that it ignored a task that had been removed and started again: it gave up published writes, and the source, which looks only at the incarnations that
  it runs, was never fenced. The successor is now named in the later incarnations too, and their writes are given up only with `--to`.
- A promotion first made its pin permanent. A model that tested it lost the standby during a switchover, and the pin then named a child that never existed, which no command could remove.
  The pin now keeps its expiry and is renewed until the promotion ends. A promotion whose whole cluster is silent for the retention and a day can therefore lose its history, and is then refused.
  At first only a new promotion was. Another model resumed one after the expiry: it ended the parent, waited forever, and refused `--detach`. A resumption now renews the pin before it changes anything, and `--detach` may replace a promotion whose standby needs a seed.
- A delayed standby pinned only the incarnation that it read, so the successor's could be truncated, and the standby then called the backup damaged. It now pins the chain of successors. One that is down
  during the promotion still holds nothing there, and says `needs_seed`.
- The check for a later incarnation ran only for a new promotion, so `--lost-cluster` after an abandoned switchover skipped it, and inherited that switchover's `--to`. Until the successor is named, every
  command now checks, and the loss of the source replaces the time.
- Reopening the reader counted as progress, so a node with a bad link never resigned, and the blocker flickered.

## Why it fell behind at the full write rate

On commit 1e53a59d, 36 nodes on 12 VMs followed about 350,000 writes and 130 objects a second, once. The lag grew without limit while the VMs were 80% idle. **This is not fixed.**

The reader's steps are serial: it reads the checkpoint, lists the log, has the workers download one chunk, and seals the period. No download starts until the slowest one of the previous chunk
has ended. Memory bounds the chunk, so the rate is at most one chunk for each slowest request, whatever the bandwidth and the number of workers.

| 270 s under load, 50 periods | Mean for a period |
|---|---|
| Log that it covered | 2.3 s |
| Stage `read` | 4.9 s |
| Stage `apply`, which overlaps the next `read` | 2.5 s |

Six thread dumps were taken after the source had stopped. In four the reader waited for the chunk, in one for the listing, and in one for the checkpoint.
The slowest request was unusually slow there: the network between the VMs dropped packets, and the object store's VM counted 84,000 TCP timeouts. The barrier exists on any network.

Four workers in one process (`TestStandby`) reproduced it on 1,500 objects with a 16 KiB value each, from a store that sleeps before each read. Each case ran once on a shared machine, and wrote the exact history.

| Latency of a read | Sort memory, which sets the chunk | Listings, one for each chunk | Time | Mean reads in flight |
|---|---|---|---|---|
| 35 ms | 32 MiB | 7 | 0.8 s | 63 |
| 35 ms, and 2 s more for 1% | 16 MiB | 13 | 20.9 s | 4 |
| The same | 32 MiB | 7 | 10.7 s | 8 |
| The same | 64 MiB | 4 | 8.6 s | 10 |

| Option | Why not, or why |
|---|---|
| More requests in flight | A chunk's requests already start together, and the slowest one sets the time |
| A larger part of the memory for a chunk | The chunk counts compressed bytes, and the buffer holds decoded ones. A compressible log would overflow sooner, and one worker then reads the whole period. A larger heap lengthens the chunk without that risk, up to 512 objects. |
| Seal a period while later scans are in flight | Unsafe. A scan adds its records to the worker's buffer before the proof sees its footer, so a period could take the records of a fork that the proof has not yet detected. |
| Workers download the bytes of the next chunks, and decode them only when the reader asks | The next step, not built. It leaves the proof as it is, but needs a fixed worker for each object, and a memory budget for the downloads. |

Downloading ahead would not have sufficed in this run: `apply` alone allowed about 0.9 times the write rate. It is a second barrier, on the slowest group, and the dumps show workers that wait for one to nine groups.
Three VMs had up to 45% CPU steal, but the evidence does not show that they held those groups. Removing that barrier needs several periods in flight, in order for each group.

One period also failed with `Channel shutdownNow invoked`, 0.1 s after the reader had replaced its connection to a worker. Opening new workers took 3 s, and they read the unapplied objects again.

## Not built

A group cannot undo a period. If the bucket is lost and the reader or a worker dies in the middle of the same period, the standby serves its applied time but cannot be promoted.

A rewind after a loss still scans the newest versions twice. The changelog could name the keys, but a failed task releases it, a removed group takes its part along, and the undo runs after the fence has ended.
So it could only be a second path beside the scan, on the one step that discards data. RocksDB could skip files by their newest commit, but its Java binding cannot add such a table property.
