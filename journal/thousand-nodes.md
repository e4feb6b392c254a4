# What placement and ZooKeeper cost at 1,000 nodes

No cluster of 1,000 nodes has run. This entry reads each periodic step for its growth, and times the suspects with synthetic members: 1,000 groups and 2 million regions.
Every figure is **one run** on four cores of a shared machine, at a load average of 40 to 110. "Before" is commit 605af26a. The owner is in [its own entry](owner-cost.md).

## What would have broken

**Every route change searched all groups.** When a group withdrew a region, even by a split, placement asked each other group whether it also reported those keys. That took 2 ms under the routing table's lock,
and the reference churn has 333 changes a second. A report that takes keys from a group that still reports them is now recorded, so a withdrawal asks only those groups, and a split or merge asks none.

| | Before | After |
|---|---|---|
| CPU time of a split; of a move | 2.3; 1.7 ms | 0.03; 0.03 ms |
| Indexing all regions; heap of the index | 9.3 s; 386 MB | 4.6 s; 188 MB |
| A real placement server with 1,000 connections and that churn: cores | 1.50 | 0.61 |
| Its heartbeats: p50; p99 | 2,356; 2,844 ms | 4; 85 ms |
| Its lookups: p50; p99 | 5; 122 ms | 1; 12 ms |

A group counts as leaderless after 3 s without a heartbeat, so the earlier server was at its limit. The first version of the fix kept Guava's `TreeRangeMap`, and its extra lookup doubled the indexing to 18 s.
A plain map of boundaries has one key for each route instead of two.

**Zones of unequal size made planning quadratic again.** The planner skips a group whose nodes have the lowest replica counts. With unequal zones most groups never qualify, so each step scored every node for each of them,
every second, and changed nothing. Only the least loaded nodes of four hosts in each zone can win, so it now scores those.

| Nodes in each zone | One step before, CPU ms | After |
|---|---|---|
| 335, 335, 330 | 88 to 162 | 24 to 49 |
| 400, 300, 300 | 977 to 1,125 | 120 to 131 |
| 1,200, 900, 900 | 8,435 to 9,490 | 138 to 352 |

**All sessions reloaded the members at once** after a reconnection, which is when elections need ZooKeeper. Beyond 100 members, each now waits a random time of up to 20 ms for each further one.
Notified changes do not wait, so only a change during the disconnection is seen late. With 1,000 sessions on one server, the slowest other write took 15 ms instead of 424 ms. The server's work is the same, about 8 CPU-seconds.

| Option | Verdict |
|---|---|
| A version of the directory, so that an unchanged one needs no reload | Release 0.6.0 does not write it, and a reader must prove that it has seen every change up to a version |
| A pause between the reads of notified changes | Built and removed. 1,000 registrations in 20 s cost the server 25 instead of 27 CPU-seconds, so the notifications dominate. |

Two smaller changes: a record that exists is written with one transaction instead of two, and placement accepts 4,096 heartbeats at once instead of 1,024.

## What is linear, or small enough

| Step | At 1,000 nodes | Method |
|---|---|---|
| A node's requests to ZooKeeper | 1,500 a second, of which 100 are writes | Counted on one of three nodes, and scaled |
| A node's requests to placement | 7,300 timestamps a second, and 1,000 heartbeats for each server | The same |
| All nodes starting within 20 s | 25 CPU-seconds of ZooKeeper; its slowest other write took 0.6 s | 1,000 sessions |
| Assigning the first replicas | 1.8 s; 7 s at 3,000 | Timed |
| The request that creates 2 million regions | About 35 MB, of a limit of 96 MiB | Calculated |
| A client that loads all routes | 16 MB, encoded once in 0.9 s | Timed |
| Describing the fleet | 0.1 s; 0.4 s at 3,000 | Timed |
| `/groups` | 127 KB, of a limit of 900 KB | Unchanged. One znode for each group would need a migration, for no gain below 6,700 groups. |

## Not tested

- The burst of 1,000 timestamp requests at each tick, and a client with 1,000 connections.
- A new placement server refuses listings until it has indexed all regions, which took 34 s here, before its pauses were halved. Until then, the lookup of a key searches every unindexed group.
- Real Raft groups, real uploads and a base snapshot of that many nodes.
