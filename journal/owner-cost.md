# The owner's cost, its rebuild and the loss of a zone

The targets: 0.3 cores and 1 MB/s at 300 nodes and 600,000 regions; 2 cores, 2 GB and a rebuild of 3 s at ten times that; and a lag of 5 s across the loss of a zone.
Unless it says otherwise, each figure is **one run** of `bench advancer` on four cores of a shared machine, at a load average of 70 to 110, with flushes 160 ms apart.

## Steady state

| 300 nodes | Cores | Reports, MB/s | Last report to publish, median |
|---|---|---|---|
| A real cluster, on other machines | 1.05 | 7.9 | |
| The corrected benchmark (118d72a0) | 1.30 | 7.1 | 75 ms |
| [Dependencies on request](dependencies-on-request.md) | 0.90 | 0.52 | 99 ms |
| With the changes below, and 16 objects a flush as real nodes store, not 19 | 0.60; 0.58 over 88 s | 0.52 | 55; 62 ms |

The second change alone took 3.0 cores, 5.3 MB/s and 544 MB at 3,000 nodes. Its profile showed these, which were fixed together:

| Cause | Share at 3,000 nodes | Fix |
|---|---|---|
| Each status sample decoded the checkpoint into a tree and encoded it again for its checksum | 5.5% | The checksum is first tried on the stored bytes |
| The count of the heap scanned the coverage map every 2 s, under its lock | 3.7% | A running total |
| Each report copied and checked its whole list of segments | 2% | One copy, and only the added segments are checked |
| Sorted maps of offsets, and a sort of them in each publish | About 2% | Hash maps, and one sort of nearly sorted entries |
| The task's record was encoded for each node's feedback | Under 1% | Once for each record |

**What remains at 300 nodes is mostly not the reports.** Decoding takes 7% and the state machine with the merge 9%. Storage requests take about 45% with their virtual threads:
the AWS SDK needs over 1 ms for each check of an object, 100 times a second. gRPC's event loops take 15%, and the compiler 6%. Encoding the checkpoint is 2%, and 4% at 3,000 nodes,
so its format stays. A signed request without the SDK would save the most. It was not built, because it would be a second path for endpoints, credentials and errors.

### On an idle machine

Commits 118d72a0 and cecfe714 alternated on an otherwise idle machine with 32 cores, with `bench advancer --duration 20s --seed 7`. Every checkpoint was exact.

| 300 nodes | Cores | Reports, MB/s | Rebuild, s | Last report to publish, median ms |
|---|---|---|---|---|
| 118d72a0 | 1.17, 1.03, 1.13 | 7.08 | 0.50, 0.56, 0.60 | 42, 30, 45 |
| cecfe714 | 0.72, 0.67, 0.70 | 0.52 | 0.49, 0.48, 0.55 | 35, 30, 32 |

The CPU time fell by 38%, which is less than the 54% on four shared cores, and **is 2.3 times the target**. These runs were not profiled, and 3,000 nodes were not repeated.

## The collapse of a new owner

In the run that lost a zone, the new owner took 6.8 s to publish, its status timed out, and it replaced connections to nodes in all zones. The benchmark showed the same at 3,000 nodes
on four busy cores: 36 s from the election to the first publish, of which 17 s followed the claim.

The owner decodes every node's full state on its event loops. A probe of a connection waits in those loops too, so the connection looked dead, and a new one on another loop answered.
Each replacement failed a subscription, whose successor sent the full state again. Comparing paths and opening connections took more samples than building the coverage map.
The benchmark has not completed at that size since the fix: a second run, at a load average of 350, took 90 s to its first publish and was stopped. That the real run had this cause is an inference from its symptoms; it was not repeated at full size.

A process now lets its event loops handle all received data before it takes silence for a fault, and tests at most 128 connections at once.
`PathSelectorTest.keepsAConnectionWhoseOwnEventLoopIsBusy` has the case, and failed before the fix with four event loops. Decoding on other threads was rejected: it removes only this one source of a busy loop.

## A zone on one machine

Three nodes with 500 writes/s. ZooKeeper's leader, the placement leader, the owner and a node were paused together, three times. The maximum lag was 3.3, 3.1 and 4.7 s, and at most 0.42 s after their return.

The logs of the worst case show a placement standby that waited a second for the paused metadata server, was refused by the two that were electing, and waited for the paused one again.
A client now skips such a server for two timeouts. Four later runs gave 4.1, 3.3, 2.7 and 3.1 s, and at most 0.66 s after the return, at a load average of 90 to 150. That is too few to show the gain.

## The merge of a rebuild

An `Advancer` alone, with 6 million regions of 3,000 groups. Merging the groups' regions one at a time through a heap took 80% of the time, in cache misses. Runs of eight are now sorted in batches.

| CPU seconds, three runs in one process | All reports at once | In five batches |
|---|---|---|
| Before | 3.4, 2.7, 5.1 | 3.2, 2.8, 2.6 |
| After | 2.8, 2.2, 1.9 | 2.3, 2.6, 2.6 |

The gain in five batches is within the spread. The merge has one thread, so a rebuild of 3 s leaves little for receiving and decoding. The next step would be one coverage map for each slice of the key space.

## Checks without the SDK's pipeline

A second profile at 300 nodes (605af26a, 0.55 and 0.59 cores on four shared cores) had a third of its samples in the SDK, and 17% in the compiler, which worked mostly on the same code.
One check also woke about ten threads: two virtual threads, the SDK's timer, the idle watchdog, and the JDK's poller and timer.

| Option | Verdict |
|---|---|
| One LIST for a round's objects | Slower than a GET on cloud storage, and 12 times the price |
| An own signer and HTTP client | The cheapest, but a second path for endpoints, proxies, credentials and errors |
| **Repeat the SDK's last request for another key, with the SDK's signer and HTTP client** | Chosen. Only status 206 counts, and the SDK repeats every other request, so it still decides what "missing" means. A template lasts 10 s. |
| Send reports through the uploader, 19 messages a round instead of 300 | Not built: a protocol change. It is the largest part that remains, and would save the nodes a message too. |

The checks also moved to platform threads, at most 32 for each task. Feedback went from one burst of calls to every node, under the state machine's lock, to batches of 30 at half the rate.
These three were measured only together. A check now takes about 0.5 ms, of which a quarter is the signer.

`bench advancer --seed 7` on an otherwise idle machine with 32 cores, alternating, with both sizes running at once on separate cores. Every checkpoint was exact.
One run of 605af26a timed out while the host withheld its processors, and is omitted.

| | 300 nodes, 20 s: cores | 3,000 nodes, 6 s: cores | Rebuild, s | Heap, MiB |
|---|---|---|---|---|
| 605af26a | 0.53, 0.60 | 3.08, 3.66 | 3.3, 4.2 | 548, 539 |
| ea0dcba1 | 0.46, 0.45, 0.46 | 2.29, 2.31, 2.84 | 5.5, 3.8, 3.7 | 506, 535, 519 |

So the rebuild of 17 s had been the overloaded machine's. A second comparison at 300 nodes had all the changes below, on a busier host: 0.66, 0.64 and 0.67 cores for 605af26a, and 0.54, 0.51 and 0.46 for c079a3e5.
The time from the last report to the publish did not change measurably, and neither did the gain: those changes include a pause of 1 ms that lets an upload group's reports share one merge.
Its runs at 1,000 nodes hit a timeout that was set too short, for both commits. One run on four shared cores, before the rebuild's second thread, took 0.81 cores, 195 MiB and a rebuild of 2.7 s.

**The floor** at 300 nodes, from 33 µs for a wake-up and 25 µs for a message: 1,875 reports at 40 µs, 110 checks at 0.15 ms, 13 PUTs at 0.5 ms and 150 feedback calls at 0.1 ms are 0.11 cores.
The profile that remains has no dominant part:

| Share of 0.45 cores | |
|---|---|
| Receiving and decoding reports, and sending feedback | 26% |
| Publishes with their mirror, and status samples, mostly in the SDK | 28% |
| Checks | 14% |
| The state machine and the merge | 13% |
| The compiler, 20 to 40 s after the start | 13% |

### A second thread for the rebuild

Half of a rebuild's merge takes and sorts the regions, and half attaches them. The next batch is now sorted while one is attached. The runner is passed in, so the coverage module still has no threads.
An `Advancer` alone with 6 million regions, on four shared cores, three runs in one process:

| Wall seconds | All reports at once | In 5 batches | In 20 batches |
|---|---|---|---|
| One thread | 2.4, 2.3, 2.7 | 3.1, 2.6, 2.8 | 4.0, 3.8, 4.6 |
| Two threads | 2.4, 1.8, 2.3 | 1.7, 1.8, 2.1 | 3.0, 2.9, 3.6 |

### A false alarm of the benchmark

One run on overloaded cores reported an inexact checkpoint. A synthetic lock could be 200 ms old, so after a delayed flush a group's watermark was below its previous one, which no real group does.
The owner kept the higher time, and the benchmark expected the lower. `SyntheticStoreTest` reproduces that with flushes 130 ms apart, without an owner.

## The round trips of a publish

On storage like MinIO, the manifest check now runs during the confirmation in ZooKeeper. It took 6 ms at the median at full size. Commands and the standby read the checkpoint, its mirror and its final copy
at once instead of in series. If the mirror is then behind, they read it again, because it may have been read before a deleted checkpoint was replaced. Writers keep the serial order. Neither gain was measured alone.

**The confirmation stays,** 18 ms at full size. It is not only a leadership check: the rejoin marker must be read after the last report that the publish uses.

| Option | Why not |
|---|---|
| Confirm at the tick, or during the previous write | A rejoin between that and a report would go unnoticed |
| Confirm during the last object's check | The owner cannot tell which report is last. Confirming after each would be up to 19 quorum writes a round, to save at most the check's duration. |
| A rejoining replica waits out a lease after it writes the marker | Removes the round trip, but changes a safety protocol, which needs a model and a protocol version first |

A starved owner or placement leader still keeps its role. The nodes' rule does not carry over: a leader is always busier than its standbys, so one that lacks capacity would hand off every 30 s, at a second of lag each time.
