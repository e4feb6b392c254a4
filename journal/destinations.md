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
