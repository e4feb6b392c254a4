# A retention that expires restorable times needs `--yes`

`task update --retention 1s`, a typo for `1d`, gave up the whole history at the compactor's next poll. Every other command that gives up times is a dry run without `--yes`.

| Option | Why not |
|---|---|
| Ask for `--yes` for every shorter retention | It breaks scripts that lose nothing, and operators would always add it |
| Exit 0 with a dry run, as `backup truncate` does | A script of 0.6.0 would believe that the retention had changed |
| Decide in the command | An administrator of the cluster need not have the storage's credentials |
| A field of `UpdateTask` | A coordinator of 0.6.0 would ignore it, and apply the change |
| **A separate call, `CheckRetention`** | Chosen. An old coordinator does not have it, so the command refuses. |

The coordinator refuses if the retention is shorter than the current one and the earliest restorable time is older than it. It counts from the current time, not from the checkpoint,
because a paused task would expire the same times when it resumes. Programs that call `UpdateTask` themselves are unchanged.

**Test.** `TaskUpdateIT.retentionThatExpiresRestorableTimesNeedsConfirmation`.

The first version read the earliest time without checking the window's tag. Raising `earliest_ts` without a key therefore skipped the confirmation, and the compactor then
regained those times and expired them. For an encrypted task the check now uses only an authenticated window, and otherwise the task's start. It can thus name times that have already expired.
`TaskUpdateIT.editedWindowDoesNotBypassTheConfirmation` tests that.
