# After a clock stepped ahead and back, status showed a stalled task as healthy

Found by a model that tested the etcd backup. The clock was an hour ahead for 5 s, and later both sidecars died. After 45 s, `task status`
showed `running`, a lag of 0 and no blocker, with 440 revisions missing.

**Cause.** The lag is the wall clock minus the checkpoint, and at least 0. Blockers are listed only above a lag.

**Fix.** While the clock is within a [recorded step](bug-etcd-wall-time-after-clock-step.md), status has the blocker `clock_step`, and counts the
lag from the last wall time that is restorable.

**Rejected.** The time since the last report misses a failing publish. A blocker for every checkpoint in the future would mark the bundled store's
tasks as stalled whenever one coordinator's clock is behind.

**Cost.** In that period a task that advances shows as stalled too.

**Test.** `StatusSourcesTest.showsNoHealthyTaskWhileItsCheckpointIsAheadAfterAClockStep`.
