# After a clock steps ahead and back, status shows a stalled task as healthy

**Open.** Found by a model that tested the etcd backup.

**How it shows.** The clock was an hour ahead for 5 s, and later both sidecars died. After 45 s, `task status` showed `running`, a lag of 0
and no blocker, with 440 revisions missing. `backup check` exited 1.

**Cause.** The lag is the wall clock minus the checkpoint, and at least 0. `ProgressReporter` lists blockers only above a lag.

**Left to try.** Also measure the monotonic time since the last report, and name a checkpoint in the future as a blocker.

**Test.** `ProgressReporterTest.knownIssueReportsNoStallAfterAClockStepAheadAndBack`.
