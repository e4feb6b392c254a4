# A task that 0.4.0 removed just before an upgrade kept its history

Found by a model that tested upgrades.

**How it showed.** Release 0.4.0 removed a task while a group had no leader, and protocol version 2 became active before it had one. The
group kept the stream, and its `retention_ts` stopped. By reading, that lasted until the backlog limit.

**Cause.** From version 2 on, `RetentionPropagator.planAdvance` keeps a stream whose task has no record in `/ended-tasks`, because the
metadata may have lost it. Release 0.4.0 wrote no such record.

**Fix.** A coordinator that starts under protocol version 1 stores the registry's version before it registers. The last one to be upgraded
does so after every removal of 0.4.0, and before the activation. A group's leader then records the end of an absent task with an older stream,
unless its own copy of the tasks has it.

Storing that version whenever it is absent would be unsafe: rebuilt metadata lacks it too, and its low versions match those of lost tasks.

**What remains.** A cluster that has already gone from 0.4.0 to 0.5.0 has no such version, and keeps the stream until the backlog limit.

**Test.** `TaskRegistryTest.absentTaskHasEndedOnlyIfItsRemovalCouldLeaveNoRecord`. `UpgradeIT` shows that a coordinator stores the version, and
`UnrecordedRemovalTest` that a leader then drops the stream.
`TaskRegistryTest.knownIssueTaskRemovedJustBeforeAnUpgradeToRelease050HasNoEnd` shows what remains.
