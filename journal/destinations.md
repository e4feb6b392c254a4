# One task, several destinations

## Problem

With its one bucket down for five minutes, a task's lag reached 303 s. `backup copy` stalled with it, and a recovery from a copy lost 286
acknowledged payments to the copy's own lag.

## Where a destination lives

| Option | What changes | Verdict |
|---|---|---|
| One registry record with a list of URLs | Holds, cursors, failures, reports, drivers and agents all gain a second index | Rejected without a prototype: every use of an incarnation in the store and the owner would change |
| A quorum over buckets | A restore needs several buckets | Rejected: one bucket must restore alone |
| One record and incarnation for each destination, under one name | The name rule, the commands and the status | Chosen |

Tasks could already overlap and fail alone, so the store, the owner's state machine and the upload path did not change. The destinations of a
task share a task ID, which is the incarnation of the first. Only the later ones store it, so a registry without such a task is what 0.6.0 wrote.

A first plan let the client send an ordinary command to each destination. It was wrong in two ways: a client that died between two requests left one
destination paused and one running, and a removal could be acknowledged while a destination that another command had just added went on publishing.
Each request now records the intent for all destinations in one registry transition, and is refused if the task has one that the command does not
wait for. The client still sends one request for each, concurrently, because a request that hangs on storage cannot say which storage that was.

## Leadership

An owner resigned, and a node handed off its groups, when it stalled for one task and a peer passed the same probe. A storage that throttles
whichever client is busy looks exactly like that, and each handoff also interrupts the healthy destination. A task now counts as stalled only when
all its destinations are, and a node passes the probe if any destination does. The price: a fault between one machine and one destination no longer heals by
a handoff. Relayed uploads cover a node's log; nothing covers the owner's publish, and the status names the machine. A longer stall limit for that case
was considered, and rejected because it would only delay the same false handoffs.

## A second destination's CPU time

Three nodes with 1,500 writes/s ran on four cores of a shared machine. Each round had 15 s with no task, with one destination and with two.
The figures are node CPU µs for each write, without the compiler's threads.

| Build | First destination adds | Second adds | Closes a second, two destinations |
|---|---|---|---|
| Independent flushes | 89, 113, 48 | 108, 72, 130 | Not counted; each flush has one |
| A close that began within 10 ms is joined | 87, 125, 5 | 0, 33, 21 | 12, as with one |

The noise is about 50 µs, and the two builds ran one after the other. The expectation was that sharing the read, the sort and the compression would matter most.
[The profile of a flush](flush-cost.md) gives those 0.8 of 6.6 ms, and they are still done for each destination. The close mattered here because each one forces a Raft entry on
three replicas. That share is smaller in a busier group, where the PUT, the relay and the report remain, so expect a higher ratio at full size.

The close is shared in the store, before the watermark is adapted to a task's baseline. Sharing it in the agent was rejected: it would need one baseline for all
destinations, and that of a destination that is down would make the others' reports grow.

## One scan for the base snapshots

| Option | Verdict |
|---|---|
| One scan uploads each file to every destination | Rejected: it runs at the slowest one's pace, or drops files whenever two are equally fast |
| The owner scans for one destination, and the others wait and then list their files | Rejected: a slow first destination delays the rest |
| A bounded cache of pages, with independent scans | Chosen |

Only a scan of the store pays for the rate limit, so the destination that is behind catches up. One that falls out of the cache scans for itself.
A unit test covers the sharing; its hit rate on a large store is not measured.

## Promotion

A child without a base first was to be registered with the others, before the first write. The store has no snapshot of a time before the end of a restore,
so it now starts in the registry transition that ends the restore.

A model that tested the feature found four defects, each a rule that had stayed with one incarnation or one storage: a promotion ignored a later incarnation
in another destination, a restore took a replaced destination for another history, an added destination of etcd did not restart after a compaction, and a
sidecar that starts stalls a directory while the only bucket is down. The last remains, because a directory's clock cannot confirm a time.
