# A timed-out removal ended a task that had been resumed since

A model that followed up unconfirmed leads found this.

## How it showed

`task remove` timed out while a proxy held its request. The operator kept the task, paused it and resumed it. The old request then
arrived, and `checkpoint.json` became `removed`, which is final.

## Cause

Removals were exempt from the check of the intent version, so that nothing could keep an operator from removing a task.

## Fix

A removal of a live task is checked like any other command. That alone would fail a removal whenever another command overtakes it. So a
client that still waits reads the version of the same incarnation again, and repeats its request. A client that has timed out cannot do
that, which is exactly the distinction needed. A failure also raises the version, but is no command, so a failed task can always be removed.

## Cost

Two more requests for a removal that another command overtakes.

## Test

`TaskRegistryTest.delayedCommandCannotUndoALaterResumeOfARunningTask` and `failureDoesNotRefuseARemoval`.
