# The nodes end a rollback whose command has died

## Problem

A killed `rollback` left a tenant read-only until an operator noticed. The leaders applied a prepared rollback, but only a command lifted the
fence. [The earlier entry](bug-killed-rollback-keeps-fence.md) kept that for two reasons: clients would go on from data that the operator has
declared wrong, and the repeated command would delete what they then write.

The first reason was weak. Those clients were writing until the fence, and an outage without a bound is worse than the state that they had.
The second is real, and most of this design answers it.

## Who notices

| Option | Result |
|---|---|
| A deadline in the fence, which the command extends | A new Raft command, and one entry in every group for each extension |
| The task owner watches the rollback document | It misses a fence that the metadata has lost, or that a late command has set, unless it also polls every group. `restore --add-prefix` needs no coordinator. |
| Each leader looks at its own fences | Chosen. A node without a fence sends nothing, and a fence without a record is found too. |

A process holds an ephemeral znode while it runs an operation. A node that leads a fenced group lists those znodes every 2 s, and acts after ten
lists without the rollback's ID. It counts lists, so neither a clock nor an outage of the metadata servers shortens the wait. A node that acts holds
such a znode itself, which resets the others' counts. With a fence in each of 1,000 groups, that is 500 small reads a second during the rollback.

The znode decides only when to act. A node runs the same [state machine](operation-machine.md) as a command, so a suspended command that wakes up
is one more concurrent process. Commands of 0.6.0 hold no znode, so the nodes wait for protocol version 4, which refuses those commands.

## What the repeated command does

| Option | Result |
|---|---|
| The node removes the record | The repetition is a new rollback, and silently deletes the payments since the first one finished. Nobody ever sees its `undo_ts`. |
| The record stays, and the repetition reports it | A month later, the same command exits 0 and changes nothing, although the data is wrong again. |
| The record stays, and the repetition compares the ranges with its checksum | Chosen. If they are equal, both meanings of the command have the same result. Otherwise it prints the first result, and exits 1. |

The comparison scans the ranges, but only in this case and without a fence. The record also lets that command write the audit entries, so nodes
need no right to the audit log. After an abort, the repetition begins a new rollback: nothing was written, and its `undo_ts` covers the writes since.

### Two repetitions that still deleted writes

A model that tested this design found two ways to exit 0 and delete a client's later write, without any message about the first rollback.

- With `--to=-40s`, the timestamp differed. The command was a new rollback, and removed the finished record on its way.
- The repetition removed the record and then scanned the ranges. It was killed during the scan, and run again.

The first fix moved the scan before the removal, and made a command for another time fail once. The test still failed: its kill now landed between the removal and the error message.
A loop that repeats a failed command would also have deleted the writes on its next pass. The cause was that a refusal removed the record, so that the same command line changed its meaning.

Now no refusal removes it. The record of a finished rollback refuses every command for its ranges, except an exact repetition that finds them unchanged. Only `--abort` removes it otherwise.
A relative time is refused even for unchanged ranges, because it now lies later, possibly after the bad write. The cost is one more command before a deliberate second rollback.
A command that dies after it has removed the record of its own success is indistinguishable from one that exited; the audit log has its result.

## Costs and limits

In one run each on a loaded machine, the range took writes again 30.2 s after `SIGKILL`, and 29.8 s after `SIGSTOP`. The woken command exited 1 and wrote nothing.

- A command that is suspended for over 30 s before its commit loses its staging.
- An abort tells every group, so that none accepts a late fence. While any group has no leader, an unprepared rollback may stay.
- A killed restore stays. Its ranges were empty, and an abort could discard hours of loading.
- The nodes do not end a rollback that [may have lost writes](rollback-after-lost-entries.md).

## Tests

`RollbackResumptionIT.nodesFinishAKilledRollbackAndItsRepetitionKeepsLaterWrites`, `everyRepetitionKeepsTheWritesSinceAnUnreportedCommit`
and `nodesAbortAKilledRollbackAndTheNextCommandBeginsAnew`;
`ClusterRollbackTargetTest.nodeAbortsAnUnpreparedRollbackOnlyOnceNoProcessRunsIt` and `resumptionReportsARollbackThatANodeHasFinished`.
