# The backup starved commits

## Problem
Every group with one of a transaction's locks pushed its primary to the present at each flush, and the primary then rejected the
commit timestamp in flight. A client that was 80 ms away, with 50-key transactions on 15 nodes, had a commit p99 of 0.6 s without
a task and 18-24 s with a 250 ms flush interval. The roofline is one commit request, however often the transaction is pushed.

## Options
| Option | Decision |
|---|---|
| Push less often | Rejected: it trades commit latency for lag, and the number of retries still has no bound |
| The client requests a timestamp in the future | Rejected: a later read could miss an acknowledged commit |
| **The primary commits at the largest of the request, `min_commit_ts` and `closed_ts + 1`** | Built |

An unanswered commit then has only a lower bound. A 0.4.0 client reports the one timestamp at which it can have committed, and its
user may read at that timestamp and pay again. So the client must permit a later commit. There were two places for the permission.

| Where | Consequence |
|---|---|
| In the commit request | A group that gives floors does not know which kind of request will come, so it must reject every old client's commit at or below `closed_ts`. With a close every 100 ms, an old client whose request takes longer would never commit. The rule would also change how stored Raft entries replay. |
| **In the prewrite, stored with the lock** | An old client's transaction follows the old rules exactly. It needs a push, which it gets about once a second, so it adds up to 1 s of lag. |

A 0.4.0 leader replicates fields that it does not know, and a 0.5.0 follower would have honored them and diverged. So the leader
writes its protocol version into each entry, and a replica reads the permission only from an entry of version 2.

`closed_ts + 1` is not an issued timestamp, and placement could have issued exactly that value to a transaction that began after
the acknowledgement. That transaction would still see the commit, but `fetchTimestamp` promises a greater value and the history
checker tests it. Placement now skips one timestamp after each batch, which costs nothing. Fetching a timestamp before the
acknowledgement would have cost a round trip.

`CommitResult.Unknown` changed its shape on purpose. With the old shape, a recompiled program would have gone on reading at the
lower bound. The lookup is the existing rollback request, because only an answer that decides the transaction makes a repeat safe.

## Measurement
12 nodes on a shared machine, a client with `client.batch_interval=150ms` for distance, 20 transactions of 50 keys a second, and
a 250 ms interval. The new runs include the first form of [floors](lock-floors.md), so they do not show this change by itself.

| Build | Commit p99 without a task | With one | Lag p99 |
|---|---|---|---|
| 0.4.0, one run | 0.62 s | 3.14 s | 0.72 s |
| New, three runs | 0.59, 0.61, 0.64 s | 0.63, 0.59, 0.62 s | 0.56, 0.54, 0.58 s |

The released 0.4.0 client ran against a new cluster whose nodes were paused during its commit. Of three unknown outcomes, one had
committed at exactly the reported timestamp, and two had not committed.

## What remains
The lookup can fail once the transaction is older than `store.history_window`. Keeping every outcome longer would cost a row for
each transaction.
