# Blind writers share the lock of a hot key

## Problem
At full size, 36 clients wrote 256 shared keys 14 times a second each, without reading them. Only 50-59% of the load committed, and a saturated key took 10 commits a second.
The [queue](hot-keys.md) runs the writers of a key one after the other. A blind writer's cycle is a grant, a start timestamp, the slowest of its prewrites, a commit timestamp and
a message, which is about 100 ms when a Raft round takes 30. A target of 30 commits a second leaves 33 ms, so **no design with a Raft round in the cycle can meet it.**

`tests/system/scripts/zone_load.py` reproduces this on one machine. Proxies add 25 ms between nodes and 10 ms to clients, and 36 `kv apply` commands run in one JVM. A commit then takes 165 ms, as at full size.

## Options
The rates of the options that were not built are calculated for those delays.

| Option | Rate of a key | Decision |
|---|---|---|
| A commit in one round, decided by all prewrites together | 11-12, since the key is still locked for a round | Not built. It saves 50 ms of latency, but floors and stored locks rest on one decision at the primary. |
| A commit in one command, if all keys are in one group | No limit | Not built. With 300 groups almost no payment qualifies. |
| An earlier release: lock the other keys first, and the hot key last | About 20 | Too slow, and the waiters hold their other locks. |
| Lock the other keys, then write the hot key in the commit itself | No limit | Not built. Reads leave no trace, so the leader would have to track read timestamps across elections and moves. |
| Share the lock of every key | No limit | Unsafe. Two primaries in different groups often commit at the same `closed_ts + 1`, and a backup cannot order two versions with one timestamp. |
| **Share only the primary's lock** | 128 for each commit latency | Built |

If the shared key is the primary of all its writers, one group decides them all. It commits each above the key's newest version, so versions stay ordered and distinct. Reads, watermarks,
floors, stored locks and the backup's formats see ordinary primary locks, and did not change.

Such a chain of commits leaves the issued timestamps. All its members held the lock when its base was issued, so it is at most as long as the number of shared locks. Placement therefore skips 128
timestamps after each batch instead of 1. `shared-locks.pml` fails with a shorter skip, without the limit on locks, and without the rule that orders the commits.

An application must call `markBlind()`. Inferring it from the absence of reads would lose updates in a program that reads through a separate snapshot and relies on the conflict.

The client does not know the hot key at first. It remembers each key on which it has met a lock or a conflict, and makes the one that it writes most often the primary.

## What failed
- **An exclusive writer starved.** Wait-die lets it wait for younger locks, and new shared ones kept arriving. Every client's first write of a key is such a writer, so the commit p99 was 17 s
  and 92% of the load committed. It now gets a conflict and joins the queue, which holds younger writers back: 0.29 s and 99.6%.
- **A delayed commit overwrote a later write.** A model that tested the client cut its links until a line's outcome was unknown. The next line shared the undecided lock and committed, and then the old commit arrived:
  31 times in 8 outages. The exclusive lock had ruled that out, and neither the model nor the simulation had that property. Resolving unknown outcomes in `kv apply` would have left two `kv put` commands
  exposed. The store now rolls back a commit if a transaction that started after its requested timestamp has committed the key. A distant client could lose that race every time, so after two
  rollbacks it takes an exclusive lock.
- **The first reproduction had six clients.** Lines of one client commit in order, so it measured their latency: 28 commits a second.

## Results
Three keys were offered 14 commits a second each, in a load of 70. This is one run on a shared machine: 99.6% committed, with a p50 of 0.167 s and a p99 of 0.29 s.
Transactions without a hot key had the same p50. One key that was offered 100 a second committed 98, with a p50 of 0.31 s, on a busier machine.
Release 0.6.0 reached 8.4 with six clients.

Release 0.6.0 and 85d985f1 then alternated on a machine of their own. These figures include the [changes to `kv apply`](lost-zone-throughput.md). The host was contended during the first runs,
and the first of 0.6.0 exceeded its limit of 80 s.

| Load | 0.6.0 | 85d985f1 |
|---|---|---|
| One key, 100 offered: commits a second | 11.8, 11.9 | 102, 103, 99 |
| Four keys at 14 a second: committed | 69%, 78% | 104%, 101%, 100% |
| The same: commit p99 | 10.4, 11.7 s | 3.6, 0.44, 0.47 s |

## Costs and what remains
- A blind prewrite or commit that meets a newer version scans the key's history back to its own timestamp.
- A second hot key of the same transaction is exclusive, and as slow as before.
- **A transaction that reads its hot key is no faster,** at about 10 commits a second with these delays. Its read needs the previous commit, and its prewrite needs the read, so two rounds remain.
  An atomic addition, applied to the shared primary at the commit, would make a balance update blind. It is not built.

## Conditions
`expect` in `kv apply` must hold at the commit, also for a key that the line does not write.

| Option | Decision |
|---|---|
| Write the same value again | No protocol change, but the backup and its readers would see changes that nobody made. |
| Read again at the commit timestamp | The commit could no longer move to a later timestamp, so the backup could starve it. |
| **A lock without a write** | Built. It has its own field, because a server of 0.6.0 would take a mutation without a value for a delete. The client aborts unless the answer confirms the lock. |

## The name of a lock without a write

The method for `expect` was first called `lockKey`, and the manual said that it conflicts like a write. A model that tested it let two transactions lock one account and
insert a payment each, and both committed, because the lock leaves no record. A record for each such commit would make it a mutex, at the price of a new kind of version in the
store, its moves and its garbage collection. `expect` needs only the check, so the method is now `requireUnchanged`, which says what it does. A mutex is a write.
