# How long a commit record must live

## Problem

A lock is resolved by asking its primary key. The primary's committed version is the commit record,
and garbage collection removes that version two minutes after it is overwritten. If the group with
the lock is down for longer than that, the primary answers "absent and expired", and half of a
committed payment is rolled back. The backup would then faithfully record the broken state.

This was found while writing the protocol, before any code ran. The first design held garbage collection
only for base snapshots.

## Options

Only the last one was built. The costs of the others are estimates.

| Option | Cost | Verdict |
|---|---|---|
| Hold the cluster's `gc_ts` below its oldest lock | Every group reports to one place. A lock that is moving between two groups can be missed by both reports. One group that is down stops collection everywhere. | Correct only with a global snapshot algorithm |
| Keep a separate record of every commit for a day | About 30 bytes times 100,000 transactions/s: 260 GB a day, and one more RocksDB write per transaction | Still wrong, or stuck, after a longer outage |
| Answer "unknown" below `gc_ts` | None | Never wrong, but such a lock stalls the checkpoint for ever |
| **Pin the record until the client says that every lock is resolved** | One more operation per multi-group transaction (11 instead of 10 for a payment), in memory only | Chosen: needs no clock and no coordination |

Pins of clients that died move from memory to RocksDB when `gc_ts` passes them. In the first release
they stayed there: one small row per transaction that was in flight at a crash.

## Collecting the pins of dead clients

A pin can go once no group has a lock of its transaction. Only the last option was built.

| Proof | Verdict |
|---|---|
| Ask every group for its oldest lock | Wrong: a lock can move from a group that has not answered to one that has. |
| A published checkpoint above the commit | Right only while a task covers every key |
| Store the secondary keys with the pin | Taxes every commit for a rare case, and does not help existing rows |
| **Scan the key space for locks, as a read does** | Chosen. The read path already covers each key once across moves, and resolves what blocks it. `locks_only` skips the data. |

One crashed client leaves pins in every group, so each leader would scan. A ZooKeeper document admits
one scan per 10 minutes and shares its result. A cluster without such pins does not scan. A pin goes only after
[a second scan](bug-lost-resolution-of-dead-client.md).

## Consequences

- A resolver holds a lock, so for it "no record" proves a rollback, however old the transaction is.
- A client that retries its own commit has no such proof: a single-group transaction is never
  pinned. Below `gc_ts` it gets `TIMESTAMP_TOO_OLD`, and reports the outcome as unknown.
- Only the primary needs a rollback record. A late prewrite of a secondary just leaves a lock that
  the primary resolves.

The planted bug `commit-record-not-pinned` removes the pin. The simulation catches it as a read that
misses a committed write.
