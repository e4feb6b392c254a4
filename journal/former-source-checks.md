# What a standby may assume about a former source

A model that tested the [standby](standby-design.md) found five bugs, and a review found another. Most took the absence of evidence for a fact.

## A rewind trusted the cluster ID

A site that was rebuilt with its old configuration, on empty disks or on an earlier snapshot of them, has no commit after the promoted time.
The rewind concluded that it had the state at that time, and reported `unchanged`. After the failback, the cluster had one of three keys, and its backup had all three.

| Option | Why not, or why |
|---|---|
| Require the parent incarnation in the registry | It detects empty disks, and not older ones |
| Require that no group's lineage conflicts with the published one, and that its changelog is at least as long | The first patch. A group drops an epoch two minutes after its retention has passed it, and a dropped epoch conflicts with nothing. Later writes also reuse the offsets. `StandbyTest` shows an old copy without a conflict. |
| Compare a checksum of the store with the backup's | Exact, but it reads both in full, as a reseed does |
| **Require that each group has the last published entry: its index, in the same epoch** | Chosen. Epoch IDs are random, so that entry implies all before it. An unknown group or epoch means `reseed`. It costs one Raft entry for each group. |

By itself, that rule would reseed any intact source that has changed leaders since its fence, because its task has ended and no longer holds the epochs.
So a fence keeps the epochs together with its history. Their number grows with the leader changes of a fenced group, until the rewind.

## A source without its lowest group was never fenced

Only the three nodes of the lowest group looked for a successor, and they sent the fence to that group first. The loss of that group stalls the checkpoint, which is a
reason to promote. The other groups then still committed 45 s after the promotion.

| Option | Why not, or why |
|---|---|
| Every node looks every 2 s | 500 reads of `checkpoint.json` per second and task at 1,000 nodes |
| Every node looks while the task has failed | It needs a coordinator that still runs, and a failed task can stay for days |
| **Each node looks with a probability of 8 divided by the node count** | Chosen. Four reads per second and task at any size, and no node is indispensable. Up to eight nodes, all look. |

The deciding group exists to order a switchover's end against its abort. Nothing can abort the fence of a recorded successor, so it now goes to all groups at once.
The first patch used the ordinary broadcast, which has 64 calls in progress and cancels the others at the first failure. With many groups down, it would not have reached the rest.
While a group stays down, each sampled node repeats the broadcast, which is at most four entries per second in each group.

## A later incarnation's successor was ignored

A takeover looked for another successor only in the incarnation that it continued. If the source had started its task again, and a second cluster had succeeded that incarnation,
a third could still continue the earlier one without `--replace-successor`. Both were then writable. A later incarnation that `backup repair` had ended also counted as stopped,
although its cluster may run. `Succession` now applies both rules to the incarnation and to all later ones of its cluster.

## Only the standby could abort a switchover

The ID of a switchover's fence was only in the standby's record. If the standby was lost after the fence, or detached, no command made the healthy source writable again.
A fence that expires was not an option, since the standby may only be slow. But the source's lowest group already orders an abort against the final fence, so the standby's part in an abort was only to supply the ID.
`--abort` on the source now asks all its groups for their open fences, which also finishes an interrupted abort. A standby that returns finds the fence removed, as after a concurrent abort.
A final fence stays, because the source cannot know whether the standby has taken writes.

## A storage error counted as a lost backup

`--detach` may replace a promotion whose backup is gone. Any error of one read permitted that, even incorrect credentials in the operator's shell, and the replacement gives up
the writes that the standby has not applied. Retrying for a fixed time would delay a real recovery, and would still accept the incorrect credentials. So only damage counts
as a loss. After any other error the promotion stays, unless the operator states the loss with `--lost-storage`.

## A scan across a stop ended early

`standby stop` erases rows without leaving versions. A scan that had begun before it went on at its old timestamp, found nothing more, and exited 0 with 66 of 3,000 rows.
A promotion already raised the earliest readable time of its ranges. A stop now raises it to the stop's own timestamp, which exceeds every applied time, so that scan fails.
