# A task that 0.4.0 removed just before an upgrade keeps its history

**Open.** Found by a model that tested upgrades.

**How it shows.** Release 0.4.0 removes a task while a group has no leader, and protocol version 2 becomes active before it has one. The
group keeps the stream, and its `retention_ts` stops. By reading, that lasts until the backlog limit.

**Cause.** From version 2 on, `RetentionPropagator.planAdvance` keeps a stream whose task has no record in `/ended-tasks`, because the
metadata may have lost it. Release 0.4.0 wrote no such record.

**Left to try.** Record the registry version at the activation, and treat an absent task with an older stream as ended.

**Test.** `RetentionPropagatorTest.knownIssueKeepsTheStreamOfATaskThatRelease040Removed`.
