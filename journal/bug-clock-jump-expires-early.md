# A jump of every clock expired a time early

Release 0.5.0 documented it as a limit, and a model that reviewed the journal and the manual listed it as a bug. With a retention of 20 s and a compaction interval of 5 s, a jump of 5 s
left only 15 s of elapsed time restorable. `RetentionLimit` skips only an unusually long log. A shorter jump looks like elapsed time, and the storage's clock confirms it if it jumps too.

## Fix

The compactor is a third witness. If its clock has not jumped, a time must be old enough by that clock too. If it has, the compactor sees the step against its monotonic clock, and records it in
`window`, where its successors, `backup truncate` and copies subtract it. Each step counts for at most two compaction intervals, because the rest is in a long log.

Always keeping two more intervals was rejected: it covers only one jump, and lengthens every window. Keeping the steps in memory was rejected because a compactor rarely runs for a whole retention.

A pause of the compactor's machine looks like a step, and keeps at most two intervals more for one retention. `RetentionTest.shortJumpOfEveryClockGivesUpNoTimeEarly` and the test after it show the fix.

**Open.** If no compactor runs during the jump, or `backup repair` rebuilds the window, no record of it exists, and the stored objects equal those of elapsed time.
`RetentionTest.knownIssueShortJumpOfEveryClockWhileNoCompactorRunsExpiresATimeEarly` shows it.
