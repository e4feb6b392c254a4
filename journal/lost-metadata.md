# Surviving lost metadata

The [vote gate](metadata-vote-gate.md) keeps one bad disk from losing metadata. An override, or the loss of every disk,
still can. On 0.4.0 each kind of loss was then obeyed: an old group table deleted every replica of a group, a registry
without a task truncated its changelog, a lower bound reissued timestamps, and a lower epoch stalled the checkpoint for
good. `cluster initialize` on an empty ensemble deleted 24 of 27 surviving replicas.

Comparing zxids or versions in the clients does not help, because a rolled-back ensemble soon passes any old number
with different content. Each consumer needs evidence that does not come from ZooKeeper.

## Replicas

A node deletes a replica when the table excludes it and the group's leader, after a read barrier, does too. Both are
needed, since a learner is absent from the configuration and keeps its disk.

An old table can also make three former members start an empty group with the same ID, whose leader would gladly
confirm. So the confirming group must hold a region, or share a member with the configuration that this node last ran.

I first planned that a node keeps *running* an unconfirmed replica and that leaders repair the table. That heals
without an operator, but two nodes that were removed by force and return would form a majority of their old
configuration and then overwrite the table. The node therefore stops the replica and keeps the files.

A second initialization reuses the group IDs, and its groups are real. Only an identity tells them apart, so the nodes
record a random initialization ID.

## Tasks

A removal now writes `/ended-tasks/INCARNATION` before the task leaves the registry. A list inside the registry would
have needed pruning, and a pruned entry is absence again. The Raft command is unchanged: the leader lists an
unexplained stream as live and does not raise the timestamps.

A hold alone would only delay the loss until the disk fills, because nothing could use it. `checkpoint.json` cannot
restore the task, since it lacks the settings and nobody would know its URL. So each node keeps the live tasks on disk
and registers a lost one again; the owner already recovers pauses and removals from storage. If no node has the record,
the backlog limit writes the end record.

## Epochs

Options were an epoch offset in ZooKeeper, which can be lost in the same way, and a claim above the stored epoch. The
second needs no state. It is safe because of its order: read the stored epoch, confirm the election, claim. A deposed
owner that reads its successor's epoch fails the confirmation.

## Timestamps

Each placement server reads the bound every 0.9 s and saves the highest. The bound leads the issued timestamps by over
2 s, so the copy covers them. Groups' closed timestamps were the alternative, but they trail the commits.

## Restores and rollbacks

Both kept the choice between commit and abort only in ZooKeeper. Reading had predicted fences that stay. The tests, which set the
documents back, found worse:

| Lost | State of the groups | Before the change |
|---|---|---|
| A rollback's decision to commit | All committed | `--abort` failed, and the ranges stayed read-only |
| The same | One prepared | `--abort` dropped the writes of the others. The prepared group kept its hold on the watermark, and later rollbacks timed out. |
| The same | All finished | `--abort` reported that nothing was written |
| A rollback's `finishing` phase | Some or all finished | `--abort` was refused |
| A whole restore | Fenced | `--abort` found nothing, and the ranges served nothing |
| A restore's decision to commit | One committed | `--abort` erased the others and succeeded |
| A restore's decision to abort | One erased | A resume succeeded without that data |

For a rollback, the lowest group now decides: a prepare and an abort both reach it first. That costs the commit one round trip, and makes the
abort serial, so an unavailable group now also delays the abort in the higher ones. The alternative, an abort of prepared groups,
needs a new Raft step, and those groups would hold the checkpoint until an operator acts.

A group remembered that a restore had ended, but not how. It now also keeps the last 64 committed IDs, and `--abort` asks all groups
first. If one has committed, the others follow. Erasing is otherwise safe, except under a task that continues the backup, whose base has the
data. So `--abort` refuses under a live task, and records the restore's end, which fails a task that a node recovers later.

I first made a group reject an abort after a finish. The stored log fixture has exactly that entry and expects success, so the response
now carries the outcome.

On local clusters, through the CLI: a rollback whose single metadata server went back to a copy from before the decision was finished by the next
run, with the checksum of the restored time. A restore that was killed while loading, followed by the loss of all three metadata disks and `metadata rebuild`,
was aborted, and then repeated with the source's checksum.

## What remains

- `restore --abort` reads the groups and then acts. A restore command that outlives the loss of its decision could commit between the two,
  so the runbook stops it first.
- If the group table loses a newly created group, placement can reuse its ID, and that group could confirm a deletion.
- A leader's clock jump in the last second before a loss is in no standby's copy of the bound.
- `metadata rebuild` needs a process for every member, if only with an empty disk. It does not recover restore
  reservations or drains.
