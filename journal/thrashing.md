# Thrashing after a burst

## Problem
At 300 nodes, a burst of 15 s of load cut the rate from 397,000 to 71,000-107,000 writes a second, and it stayed there. On 4 and 30 nodes overload had
[leveled off](admission.md). No large cluster was available for this work, so **the cause at full size is inferred, and the fix has not run there**.

## Reproduction
Earlier small runs differed in two ways. Their clients had spare CPU. And the ledger spreads a small load over the same 262,144 ranges, so that only a third of its postings
go to accounts as busy as those at full size.

A scale model had 1/64 of the ranges, 6 nodes and 1,500 payments a second. It had 36 clients in one JVM on two cores, a batch interval of 15 ms, and round trips of 3 ms through
a proxy. It ran on a shared machine with the C1 compiler only, and is not committed. These are rates a second in a typical 4 s of one run:

| | Commits | Retries | Checks and resolutions | Heartbeats | `OVERLOADED` | Raft entry | Timestamp RPCs |
|---|---|---|---|---|---|---|---|
| Before the burst | 1,537 | 258 | 2,107 | 1 | 0 | 9 ms | 628 |
| 20 s after it | 598 | 1,740 | 10,430 | 5,301 | 327 | 15 ms | 87 |
| The same with the limit | 1,796 | 370 | 2,760 | 1 | 0 | 9 ms | 471 |

## Cause
Admission waited only for room in a send window, and a window shrinks only when a node refuses. But the nodes were fast. The transactions waited elsewhere: for the client's CPU,
for a timestamp, for a lock or in a backoff. None of that takes room in a window, so most of the backlog began at once.

By Little's law each attempt then took seconds. Three in four conflicted, each conflict cost a check, a rollback and a reservation, and every attempt sent heartbeats. That work took more of the
client's CPU, and new arrivals replaced each transaction that timed out.

Two controls support this. With spare client CPU the nodes refused work, and the rate held, at 0.4-0.9 retries for each commit. With uniformly random accounts there were no conflicts, so the limit
only grew, and the backlog drained at 3,200-3,800 payments a second although each sent a heartbeat.

## Options

| Option | Decision |
|---|---|
| Limit a client's transactions by their latency | Not built. A distant cluster, a slow disk or a busy host would throttle a client that harms nobody. |
| By their conflicts | Not built. An application with a few busy keys would be throttled on an idle cluster. |
| A limit for each node | Not built. At full size a client has four transactions in progress for each node, which is too few to adapt. |
| No limit until the first conflicts | Not built. The burst has begun by then. |
| **By attempts that are slow and conflict** | Built. The limit stays within four times the running transactions, or 256, so it is in force when a burst arrives. |

[Admission](admission.md) had rejected such a limit, because a slow node or a pause in the application would take all its slots. So a transaction counts only inside a call of the client, and not while it
waits for a node's window or searches for a leader. The constants were chosen by calculation and were not tuned.

## Results
These are three alternating runs on a quiet 32-core VM, beside two other clusters on other cores. The cluster and the backup always matched the histories.
[Performance](../docs/performance.md#overload-and-hot-keys-on-one-machine) has the commands. With the burst, 15,388 writes a second are offered on average.

| Commit | Burst: writes/s | Payments aborted or dropped | Retries | 150,000 offered, clients on 8 cores: writes/s |
|---|---|---|---|---|
| 812a4a1 | 5,124; 5,603; 7,524 | 42,883; 35,344; 13,877 | 38,897; 33,230; 58,753 | 33,100; 41,433; 47,753 |
| 866bb94, with the limit | 12,702; 14,602; 14,433 | 0; 0; 0 | 19,760; 19,791; 19,376 | 36,803; 41,842; 48,915 |

The scale model had 2,949, 2,435 and 3,043 writes a second before, and 6,980, 6,491 and 5,528 after. In the last run the host was so busy that the rate only just met the load before the burst.
It then stayed at 1,250-1,550 of 1,500 payments a second, and **the backlog hardly drained**: retries still cost a fifth more attempts. With the nodes as the bottleneck, one run each, the drain rose from about 2,000 to 2,800 payments a second.

**Seven times the capacity was a miss.** With three clients on five cores, 330,000 offered writes a second gave 13,954, 27,674 and 23,505, against 37,539, 45,996 and 47,390 at 50,000 offered. Only 3% of the attempts
conflicted, and the nodes had idle time. The likely cause is the clients' CPU, spent on 82,000 arrivals a second and 150,000 waiting threads while they were still compiling.

One such cost was found by reading, and removed afterward. Every waiter woke every 2 s to see whether its node had fallen silent. It now looks once, and after that the first operation that times out admits all waiters.
With 50,000 waiters, in one run each on the shared machine, the client took 0.45-0.68 ms for each commit instead of 0.57-0.86. The overload was [run again](#measuring-again) later.

## Saturated keys starved other payments
This was the workload's own limit on payments in flight, which the waiters of two keys filled: 73 of 900 other payments a second committed. With a separate limit for shared keys, about 900 did.

## The cycle of a hot key
With round trips of 8 ms the model's shared keys committed 10-12 times a second, about as at full size. A cycle of 83 ms was a start timestamp (11), the reads (28), the prewrites (29) and the handover (15).
The prewrites, the commit timestamp and the commit take 67 ms, and no handover can beat that. **The cycle was not shortened.** A clear margin over 15 a second needs a commit that the prewrites decide, which is another protocol.

| Option | Result |
|---|---|
| Four expedited entries in flight instead of two | 8.2 and 10.2 commits a second, against 12.0 and 10.2. Dropped. |
| A handover within a client, with both timestamps in one call | Not built. It would save 19%, but by estimate a closed timestamp raises one commit in eight above that start timestamp. |
| No early handover by a holder that has read nothing | Built; see below |

The early handover had never been measured with keys that are only written. On loopback the successor's prewrite overtook the commit, and one attempt in seven was lost. Twenty such keys committed 31-41 times a second
at 866bb94, where [da636ba](hot-keys.md#results) had 89-98, though on more cores and without other clusters beside it. These are commits a second of each of five keys, on the shared machine:

| | Early handover | Handover with the commit |
|---|---|---|
| Only written, loopback | 39; 40 | **50; 55** |
| Only written, 3 ms round trips | 32; 36 | **31; 34; 31** |
| Read and written, loopback | **35; 33** | 34; 38 |

The bold cells are today's behavior. In the last row the successor's start timestamp overtakes the commit timestamp in one cycle of eight, which cancels the gain. Separate machines [do gain](hot-keys.md#shortening-the-cycle).

## Three ways in which the limit blocked transactions
A second reading by another model found these. Each was reproduced in `TransactionLimitTest` and fixed in b919c4d.

| Defect | Fix |
|---|---|
| Transactions that one group refused as `OVERLOADED` kept their slots in backoff, and blocked those of other groups until the operation timeout. | Every retryable error but `LOCKED` frees the slot. |
| Transactions that waited for a prepared transaction kept theirs. If its thread ran another transaction before the commit, that one waited until they timed out. | A wait for a lock frees the slot after the attempt timeout. Shorter waits still count, because thrashing consists of them. |
| Only prewrites adjusted the limit, so read-only transactions stayed at 256, or at 8 after conflicts. | A read-only commit counts as an attempt without a conflict. |

Two inaccuracies remain. A request that holds no slot, such as a heartbeat or a snapshot read, also frees one while it retries, which loosens the limit during an outage.
And a wait for a route from placement keeps its slot.

## Measuring again
These runs had the VM to themselves, and in each the backup matched the cluster. The shared keys ran alternately on all 32 cores. The other loads kept their cores and ran only on the later code.

| Load | Commit | Rate | Lag, s |
|---|---|---|---|
| 20 shared keys: commits/s of the slowest | 812a4a1 | 66.3; 70.5; 72.8 | p99 0.31-0.32 |
| | b919c4d | 76.8; 92.7; 92.9 | p99 0.30-0.32 |
| Burst: writes/s | b919c4d | 15,169; 15,224; 15,139 | Maximum 0.44-0.45 |
| 330,000 offered: writes/s | b919c4d | 45,434; 46,497; 47,843 | p99 0.65-0.80 |

Beside other clusters, 866bb94 had lags of 0.34-0.38 s, 0.46-0.51 s and 0.63-0.96 s for these three loads.

The 31-41 commits a second had suggested that the limit slowed hot keys. But the final code is a third faster than the code before the limit, and about as fast as da636ba; the first runs had the most CPU steal.
At 330,000 offered, the nodes now use 4.5 of their 5 cores. These runs do not separate the effect of the later commits from that of the otherwise idle VM.
