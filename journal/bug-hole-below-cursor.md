# A missing segment below a cursor can stall a task for good

**Open.** Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it shows.** The owner rejects each run of the node or reports lost history, and the checkpoint does not advance.

**Cause.** Release 0.4.0, or an owner in another location, has moved the cursor past the recorded offset. The node can [upload the hole
again](found-objects.md) only if the store has not truncated it.

**Left to try.** Let the owner list the log for the missing offsets, and fail the task with a reason if they are absent.

**Test.** `TaskStateMachineTest.knownIssueTruncatedHoleNeitherAdvancesNorFailsTheTask` fails as expected. `TaskStateMachineTest.reportsLostHistoryInsteadOfRejectingARunWhoseHoleIsTruncated` covers the diagnosis
of one case.
