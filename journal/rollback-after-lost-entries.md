# A rollback ends after a group has lost its steps

## Problem

If two disks of a group revert while a rollback commits, the result depends on how much the group has lost.

| The group has lost | Release 0.6.0 | Now |
|---|---|---|
| Staged writes, before any prepare | Committed the rest, and exited 0 | Aborts |
| Staged writes, after the first group's prepare | The same | Exits 1 |
| Its prepare, and has closed a later timestamp | [Neither finished nor aborted](bug-rollback-stuck-after-lost-prepare.md) | Exits 1, with writable ranges |
| Its fence, after the first group's prepare | Stayed prepared in the others, which stalled their tasks | The same |
| The deciding commit step | Could commit at two timestamps | The same |

The stuck prepare was found with real disks. The other rows come from reading the code. The fix is tested in the simulation, which truncates a group's
log, and on real groups that a test puts into those states. Three tries with reverted disks did not reach it: the nodes stayed unhealthy, and where
that was examined, the group waited to rejoin and the ranges stayed read-only.

## Detection

The command compares the groups' counts of staged writes with its own, before the prepare and before it lifts the fence. It also requires one commit
timestamp in all groups. Both come from a step that only reads the progress, so the cost is two Raft rounds.

A refused step is no proof of a loss, because a group also refuses once a concurrent command has finished. The state machine therefore reads the groups
again, and infers a loss only if none has finished. A fence that is seen beside a finished group is no proof either: the groups are read at different
times, and the whole commit fits between two reads. Only a refused finish is, since no process sends one before all groups have applied their writes.

A checksum of the ranges would detect more, but costs a scan of the tenant in every rollback.

## The way out

| Option | Result |
|---|---|
| A new step that lowers the group's minimum commit timestamp | Writes below a watermark that a task has already uploaded |
| A new step that aborts a prepared group | Other groups have applied their writes, so the result is as partial. It needs a new Raft command. |
| Each prepared group commits alone, and the others abort | Chosen. It uses the existing steps, so it also works on nodes of 0.6.0. |

The command first records a write loss and fails the tasks of the ranges. No task then publishes a part of the commit, and a command that resumes after
a crash also exits 1. A new rollback then repairs the ranges, because it writes whatever still differs.

The nodes never do this on their own. It would let clients continue from half of a rollback without anyone being told.

## Limits

A loss after the command's last check is the loss of an acknowledged commit, and only the tasks notice it. If the metadata has lost the record too,
the number of writes is unknown and is not checked.

## Tests

`OperationSimulationTest.rollbackEndsAndReportsNoPartialCommitAfterAGroupLosesEntries`, and in `ClusterRollbackTargetTest`
`resumptionFailsTheTasksAndEndsEachGroupAfterALostPrepare` and the three tests that follow it.
