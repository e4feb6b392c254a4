# Stored locks and a decision log

## Problem
With [floors](lock-floors.md), the lag p99 at full size was 1.4 to 1.9 s. The checkpoint takes the worst of 300 groups, a lock lives
0.2 to 0.3 s, and the 20,000 floor requests a second went to the busiest machines. After a placement failover they also waited for
route lookups. The roofline is a watermark that no lock holds, with no call and no Raft write for a lock.

## Design
A flush stores the secondary locks that are more than `store.lock_push_age` behind, and passes them. Each segment lists the commits
of its primaries, and a read joins the two. [Safety](../docs/safety.md#stored-locks) has the argument. Floors remain for what
cannot be stored, and `backup.stored_locks=false` uses them for everything.

| Question | Option | Decision |
|---|---|---|
| Which locks | All that are open | Rejected by arithmetic: a lock lives about one flush interval, so the log would nearly double. |
| | **Those older than 200 ms** | Built. Younger ones hold the watermark, by a bounded time. |
| How often | At every flush | Stateless, but 60 copies of a lock that stalls for 15 s. |
| | Once | Compaction must carry undecided locks, and needs a record of rollbacks and of ended runs to drop them. |
| | **With an expiry that doubles its age** | Built: 5 copies in 15 s. Compaction carries nothing; it keeps a segment until its expiry. |
| What a read joins | Every stored lock | The locks and decisions of the whole uncompacted log would pass through one process. |
| | **The locks that are unexpired at T** | Built. The cost depends on the last 15 s before T, and not on the length of the log. |
| Large transactions | Store them over several flushes | Up to 64 MiB again with each full report, and all of it in the reader's memory. |
| | **Floors** | Built. A floor is 38 bytes at any size. |
| A task with some ranges | Cover all keys | Every group would report every region to every task. |
| | **Floors, if the primary is outside** | Built. |

## What the first sketches got wrong
- **Joining only the end of the log is not safe by itself.** A late record can stay in the changelog of a group that the region has
  left. Its predecessor ended at its commit timestamp, which the checkpoint had passed on the strength of the stored lock. So a later
  time could be proven without the record, after the lock had expired. A late record now raises `handoff_ts` above the group's closed
  timestamp. This is the planted bug `late-record-does-not-gate`.
- **Marking primaries in the changelog loses a decision during an upgrade.** One group can apply a prewrite at protocol version 2 while
  the primary's group is still at 1. So the changelog marks the secondaries, every unmarked record is a decision, and a node
  that still sees version 1 writes its decisions into the footer.
- **A read of one range needs the other ranges.** It now runs a second proof over the task's keys, and waits for it only if the range
  has stored locks. Otherwise damage elsewhere would fail reads that used to succeed.
- **The second pass of a proof reads only footers.** It could have used a report whose lock frame was damaged, so it skips those.

## The model
The protocol was first modelled with locks that never expire. Expiry changes what a read joins and what compaction may drop, so
`stored-locks.pml` models the protocol as built. It holds for five timestamps, in 702,195 states. Each of these changes gives a wrong restore:

- A late record gates only until its commit timestamp.
- An open lock is not stored again when it expires.
- A lock exactly at the watermark is not stored.
- The primary may commit at or below its group's closed timestamp.
- Coverage omits the primary's key.
- Compaction drops unexpired locks, or does not join them.

The first two are the clauses that expiry adds. The model was written after the code, and found no defect in it.

## Costs
A read checks the checksum of every lock and decision frame, and decodes only those near T. To count a joined record and its late
record once, it keeps 8 bytes for each record of the last 15 s: 48 MB at 400,000 writes a second, by arithmetic.

The reader's check for a record below a watermark now covers only the records that are decisions. The agent's check still covers all.

## Measurements
All on a shared machine with a load average of 35 to 68 on 32 cores, so they show exactness and not speed.

| Run | Result |
|---|---|
| `bench lag`, 4 nodes, 4,000 writes/s, shared keys, churn, abandoned, long and bulk transactions, encrypted | 12 of 12 states exact; lag p50 0.45 s, p99 0.76 s |
| `chaos`, 100 s, locks stored from 50 ms, three kills of the whole cluster | No violation |
| `bench lag`, 20 s each, stored locks; floors | Both exact; p99 0.84 s; 0.79 s. The first committed under 95% of its load and is invalid. |
| Ten planted bugs | All caught, six by the simulation |

Four groups do not have the tail that the design removes. A run at full size, on separate machines, had a lag p50 of 0.65 s and a
p99 of 0.97 s, and restored 92 million records exactly. [Performance](../docs/performance.md) has the method.
