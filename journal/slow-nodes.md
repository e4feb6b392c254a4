# Moving leaderships off a slow node

## Problem
The checkpoint is a minimum over all groups, and Raft replaces only a leader that is silent. At full size one
[stalled VM](full-scale-runs.md#a-stalled-machine) kept a group and cost 15.1 s of lag, where a power cut costs 4.3 s.

## Reproducing it
All runs are `bench lag --nodes 5` with churn, on 12 cores of the large machine that other work shared (load average 9
to 62). Faults came from outside the product, one node at a time, for 16 s unless stated. An `LD_PRELOAD` library delayed
`fsync`, file writes, or RocksDB's allocations on the apply threads, and reset or dropped writes to MinIO's port. CPU faults
were SIGSTOP and SIGCONT cycles. Every run's backup equalled the clients' history.

| Fault on 0.2.0; single runs at 2,000 to 5,000 writes/s | Maximum lag, s | Why |
|---|---|---|
| `fsync` blocked | 2.2 | The two followers commit without the leader's disk |
| Each write and `fsync` takes 300 ms | 2.1 | The same |
| File writes blocked | 17.5, 2.1 | In the first run one follower campaigned and the other refused it. By the code, a replicator that waits for the log's monitor also blocks read barriers, which hold SOFAJRaft's node lock. |
| Apply thread blocked; slowed | 17.6; 15.9 | Heartbeats do not pass through it |
| Uploads fail; hang | 17.6; 18.9 | Only an operator moved the group |
| Stopped 400 of 420 ms; 100 of 103 ms | 3.8, 4.6; 3.9, 8.3 | Every step is slower, for as long as the fault lasts |
| Stopped 600 of 605 ms; 200 of 201 ms | 4.8; 6.8 | Raft elected another leader |

The first guess, that a slow `fsync` is the main case, was wrong. So was the conclusion from this table that a lack of
CPU time stays under 10 s; see below.

## Who decides
These were compared by reasoning, and only the last was built.

| Option | Defect |
|---|---|
| The owner moves the groups of a node whose reports are late | It needs a running task, and cannot tell a slow node from a busy group |
| A follower campaigns when it has applied more than its leader | A leader that is blocked before it proposes, or in a read, is not behind |
| A slow leader steps down | Under a shared overload every leader does, repeatedly |
| **A node measures itself, and hands off only to a follower that reports a quarter of the limit or less** | A node that leads nothing has no entries to measure, so it can attract a group during a shared overload |

An entry's age is taken in the command batcher and not in Raft, because reads run on the thread that completes entries.
A read that waits for the disk stops the group while Raft has nothing pending.

An ordinary transfer needs the node lock, and the old leader learns of it on the apply thread. Either may be the stalled
part. So a stalled leader sends `TimeoutNow` directly through the transport, and a replica now compares the apply thread's
view with Raft's volatile state before it claims to lead. The successor served 27 to 40 ms later in the four cases timed.

## The slow node won again
With only the stall and upload rules, a node that was stopped for 600 of every 610 ms cost 14.8 s. The stall rule never
fired, because the node lost its quorum first and stepped down. That started its election timer before those of its
followers, so it won the next two elections as well. Two changes followed:

1. A former leader sends no pre-vote for three election timeouts. This needs no detection and adds no election.
2. A node also hands off if the median lateness of three 1 s sleeps reaches 125 ms.

| Three such faults of 14 s, in one run for each build | Maximum lag, s |
|---|---|
| Neither change | 8.6, 4.5, 10.4 |
| The first | 7.4, 8.6, 5.7 |
| Both | 6.0, 5.4, 7.5 |

Each lowered the worst case, but three samples with this spread do not establish either gain. The second also ends the
lasting lag of 3.5 to 4.2 s beside a node that is slow and never loses its quorum.

## Uploads
A pending upload alone proves nothing: under a shared outage the first node to flush would give its groups to one that
has not noticed yet. The node probes the follower first and itself second, so the end of an outage is no difference. The
upload must still be pending afterward, or random errors would move groups. The probe's timeout fell from 5 s to 2 s,
because 5 s would put a hanging upload at 10 s of lag.

## Result
[Performance](performance-0.4.0.md#one-slow-node) has the three alternating runs. Each rule fires for other faults, so
the apply rows there are the gain of the stall rule, and the upload rows that of the upload rule.

Those runs required an age of 1 s at two consecutive checks. On a slow replica the age of the oldest entry rises and
falls (635, 1131, 986, 1081, 217 ms), so one handoff came after 8 s, and a milder fault reached 8.7 s without any. The
earlier check now needs only 0.5 s. One run with 9 s faults then gave 3.8 s for the same slow apply thread. The milder
fault gave 4.3 s and again no handoff.

Blocked file writes stall a leader only sometimes, and in none of the three new runs, so their 2.4 s is no gain. Of five
further 9 s faults, one led to a handoff (4.8 s) and one to an ordinary election (3.7 s).

| Fault on all five nodes; single runs | Handoffs | Maximum lag, s |
|---|---|---|
| Stopped 300 of 330 ms, 14 s | 0 | 6.7 |
| Apply threads slowed, 14 s | 0 | 13.9 |
| The same at half the delay, 9 s, with the 0.5 s rule | 1, to a node that led no group | 9.0 |
| Each `fsync` takes 1.5 s, 14 s | 0 | 14.5 |
| Uploads fail, 14 s | 0 | 16.8 |
| Restore of 4M records into four nodes on two cores | 0 | |

## A follower with a slow disk
The audit delayed `fsync` on several nodes at once. A node without entries of its own looked healthy and attracted groups,
but could not finish their elections, because a vote syncs twice. The groups stayed leaderless until the fault ended,
where 0.2.0 kept committing slowly. Each replica now times its log appends, and a node refuses groups at 250 ms.
With all disks slow, lag fell from 30 s to 13–15 s. With two of three, the healthy follower still [got no vote](audit-0.3.0.md).

## The trial election
That check covered the successor but not its voters. SOFAJRaft's voter saves the term and then the vote, each with a sync
of the file and of the directory. At 1.5 s a sync, a vote takes 6 s and the candidate waits 1 s, so every election fails, and
the former leader cannot resume its term. A slow leader with one follower down had the same defect.

Only the last option was built.

| Option | Defect |
|---|---|
| Both followers must be healthy | A blocked apply thread with one follower down would no longer hand off |
| A majority must report fast log appends | Blind to an idle group, a held Raft lock, a rejoining member and the link between the followers |
| A candidate waits longer for votes | SOFAJRaft fixes that timer at start, and the handoff would still stop the group for 6 s without making it faster |
| The leader probes the voters | A node without CPU time would time the answers, and need another round trip |
| **The successor performs the calls and syncs of an election on a scratch file, within the existing ping** | One sample: a disk can become slow between the trial and the election |

Four nodes at 1,000 writes/s on 8 shared cores, with builds alternating. `strace` delayed each `fsync`, or blocked the apply threads.

| Fault | Build | Groups without a leader at the end | Maximum lag, s | Commits |
|---|---|---|---|---|
| 1.5 s syncs on two nodes, 30 s | 0.3.0 | 1, 1, 1 | 32.3, 31.8, 31.5 | 779, 626, 428 |
| | Trial | 0, 0, 0 | 26.7, 25.7, 25.6 | 583, 1,319, 1,119 |
| 0.7 s syncs on two nodes, 20 s | 0.3.0 | 1, 1, 1 | 20.7, 21.5, 21.8 | 487, 430, 624 |
| | Trial | 0, 0, 0 | 10.6, 10.6, 8.5 | 985, 1,162, 1,339 |
| 0.3 s syncs on two nodes, 15 s; neither hands off | 0.3.0 | 0, 0, 0 | 4.9, 5.5, 4.9 | |
| | Trial | 0, 0, 0 | 5.8, 5.3, 4.9 | |
| 1.5 s syncs on one node and another killed, 20 s | 0.3.0 | 1, 1, 1 | 20.8, 20.9, 20.8 | |
| | Trial | 0, 0, 0 | 18.5, 19.3, 19.3 | |

Commits are those in the backup from 4 s after the fault began until 2 s before it ended. An earlier series with the first fault gave the
same leaders, and lags of 30.8–32.1 s against 24.1–26.5 s. Its commit counts favored 0.3.0, but came from periodic progress lines
that were not aligned with the fault. With 1.5 s syncs a leader is worth little: the lag is that of 0.2.0.

| Seconds from the fault to the handoff | 0.3.0 | Trial |
|---|---|---|
| Apply threads blocked | 2.0, 2.4, 2.3 | 2.5, 1.9, 1.6 |
| The same, with one follower killed | 1.6, 1.8, 2.3 | 1.9, 2.5, 2.2 |
| Stopped 400 of 420 ms | 2.1, 4.1, 7.9 | 1.9, 3.9, 3.6 |

In single runs with a backup in a local directory, neither build handed off when all nodes had 0.7 s syncs or were stopped for 300 of 330 ms.
The latter caused one ordinary election in 0.3.0 and two with the trial.

## Not covered
- Nothing was run at full size, with 300 processes on one machine, with a slow network link or with a real slow disk.
- `group transfer-leader`, a membership change and a shutdown run no trial.
- Below the limits a node keeps its groups. Stopped for 100 of every 102 ms, one reached 8.2 s before the CPU rule
  existed, and pauses that short may not trigger it.
- A node on which the test upload succeeds and segments do not, and a flush that blocks in a changelog read while the
  group applies nothing.
