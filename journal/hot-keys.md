# Hot keys: wait queues instead of retries

## Problem
One key committed at most 20 times a second, and on 15 nodes some payments on a key that was offered 15 a second starved for 30 s.

Under snapshot isolation, the writers of a key run one after the other: a writer must take its start timestamp after its predecessor's commit timestamp. One cycle is a
timestamp, a read, a prewrite, a timestamp, a commit and, for a secondary key, its resolution. Four of these steps waited for the group's next paced entry, up to 20 ms each.
A loser slept for up to 1 s, so the key was also idle while writers waited, and new arrivals beat old ones.

The floor is four round trips to a node, two to placement, and two Raft rounds, since the commit's round can overlap the next cycle. With 2 ms round trips and 4 ms entries
that is about 20 ms, or 50 commits a second. On one machine, blind writes need about 4 ms.

## Options

| Option | Gain | CPU | Result |
|---|---|---|---|
| A shorter `store.batch_interval` | A shorter cycle, but still idle time and starvation | Every group pays. Halving the entry rate had [saved 8%](write-path-cost.md). | Not built |
| A prewrite that waits for the lock | None: it then conflicts with the commit that it waited for, and holds its other locks meanwhile | | Not built |
| Pessimistic locks with a second timestamp | No repeated attempt | One more Raft command for each key; changes the store and the isolation rules | Not built |
| A queue in the leader's memory, and no pacing for any retry | | At 300 nodes, 50,000-66,000 entries/s instead of 15,000 | f71a2b7; failed |
| The same queue, and no pacing only for a hot key | See below | At most five unpaced entries for each commit of a hot key | Chosen |

The queue is advisory, so it needs no Raft command, no stored format and no protocol version. Its parts were not measured separately:

- The order is the start timestamp of the first attempt, so a repeated request keeps its position and nobody starves.
- The reserved key becomes the primary, which removes its resolution from the cycle.
- The reservation passes on when the commit enters the batcher, which removes the commit's Raft round from the cycle.
- A client that knows a key to be hot queues before it prewrites. Otherwise every first attempt would lock and roll back its other keys.
- Only a prewrite that can wait is refused for a reserved key. Refusing the others would starve clients of 0.4.0.

## What failed at 300 nodes
The first version passed on 4 nodes, with 10 shared keys and a burst. At 300 nodes and 400,000 writes/s, the shared keys committed 0.06 times a second, and nodes used 286 cores.

- **Every conflict was treated as contention.** An ordinary account gets 0.2 payments a second. With commits of 0.5 s, nodes saw 24,000 conflicts a second, and each retry skipped the batch
  intervals. The extra entries slowed commits, which caused more conflicts. Now the leader calls a key hot only after five transactions without a pause of 500 ms, and a hot key has one
  urgent attempt at a time, so slower commits cause fewer urgent entries.
- **Grants went to waiters that had left.** Once a queue is as long as the operation timeout, its oldest waiter is the next to be granted and also the next to time out. The leader kept an abandoned
  request for up to a second, and each grant to one cost the grant timeout. The keys did not recover even after the load had ended. This cause was found by reading. A client now waits for the answer to its last
  request, and runs the attempt if it is granted.
- **A grant timeout of 500 ms was below the time of an attempt** on saturated machines. It is now 1 s, and the holder's prewrite restarts it.

## Results
`system-tests/scripts/apply_load.py --warm-up-seconds 28 --seconds 12` runs 6 nodes and 6 `kv apply` processes, which are fed as fast as they read. Each transaction writes one of 20 shared keys and five random
ones. These are three alternating runs on a quiet 32-core EPYC VM. The later commit also has floors and the 250 ms flush interval, which account for its lag.

| Commit | Commits/s of the slowest key | Failed | Node CPU for each commit, ms | Lag p99, s |
|---|---|---|---|---|
| 98b4181 | 22.8, 21.9, 23.6 | 10, 11, 7 | 7.1, 7.0, 5.9 | 5.2, 5.1, 5.1 |
| da636ba | 88.7, 98.2, 94.3 | 0, 0, 0 | 6.7, 6.3, 6.5 | 0.3, 0.3, 0.3 |

At 300 nodes, the entry rate fell to 17,000-19,000 a second, and 97-98% of the offered writes committed. But a shared key reached only 4.6 and 6.6 of its 15 commits a second in two runs, so its other payments
timed out. On those busy machines a timestamp took 20 ms and an entry 15 ms, and one cycle needs two of each and four more round trips.

## Shortening the cycle
Timers in the client showed where a cycle goes. The cluster had 30 nodes on six 8-core VMs, at the full size's 1,333 writes/s a node, with 8 default clients, 20 shared keys and
round trips of 3 ms. The steps were a start timestamp (7 ms), the reads (15 ms), the prewrites (15 ms), a commit timestamp (7 ms), and a round trip from the commit to the next grant.

The prewrite and the commit of one writer are each a Raft round, and the next writer's read needs that commit. The floor is therefore two rounds of 6 ms, a timestamp and two
round trips, which is 21 ms on idle clients.

| Change | Why it helps |
|---|---|
| The holder passes the key on when its prewrites are answered | The successor's timestamp and read overlap the commit timestamp and the commit. |
| An urgent timestamp has its own RPC | It no longer waits for the RPC in progress: 5 ms instead of 9. The commit timestamp must also beat the successor's start timestamp, which it did in all but a few of 1,000 cycles. |
| A read of a locked hot key waits at the leader | The successor's read can now arrive before the commit. A push would cost it two more entries. `LOCKED` answers fell by 60%. |
| An urgent attempt resolves locks and rolls back without pacing | A chance conflict on its other key had held the queue for two paced entries. |
| An urgent read takes a round of heartbeats instead of an entry | It waits for no disk and no queued command. |

Each row below is one run with the keys saturated. The first four changes depend on each other, and were not measured separately. Node CPU varied more between runs than between versions.

| Store VMs | Version | Commits/s of a key | Read; prewrite, ms | Entries and barriers/s | Node cores |
|---|---|---|---|---|---|
| 6, 60% busy | 339aa57 | 19.6 | 16; 15 | 2,940 | 20.6 |
| | The first four changes | 24.8 | 14; 14 | 3,360 | 22.5 |
| | All five | 23.9 | 13; 15 | 3,310 | 19.7 |
| 4, 77% busy | 339aa57 | 18.8 | 19; 18 | 2,730 | 18.0 |
| | All five (9582e84) | 25.8 | 12; 14 | 3,380 | 17.7 |

The rates include the warm-up. The fifth change made reads 3 ms faster relative to prewrites, which the rate of one run does not resolve. It stays because entries are slower at full size.

These alternatives were not built:

- **Handing a start timestamp to the successor.** It saves the same round trip, but that timestamp is older than the call that begins the attempt. It also fails whenever a closed timestamp raises the commit timestamp.
- **Reading or prewriting the other keys before the grant.** Their values can depend on the hot key's, and a read at an earlier timestamp would show the application an inconsistent snapshot.
- **A read lease.** The successor's read waits for the commit anyway, so it would save about 3 ms. A lease that needs no clock makes every new leader wait.
- **Fetching the commit timestamp while the prewrites replicate.** Every read would then have to wait for the prewrites in flight.

Any client can mark an operation as urgent. Such reads and prewrites are now refused at three times a group's limit, and at most two entries and two barriers in flight skip the pacing.

## What remains
A transaction reserves one key. One that writes several hot keys relies on its age for the others. A commit on a busy group without a hot key still waits for two paced entries.
