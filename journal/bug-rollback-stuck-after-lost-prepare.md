# A rollback neither finishes nor aborts after two disks went back

**Open** when this was written, and [fixed since](rollback-after-lost-entries.md). Found by a model that tested the core, in 2 of 3 tries. Two controls passed.

**How it showed.** Two disks of a group went back by 0.3 s after another group had chosen the commit timestamp, and the command was killed. A resumption
exited 1 with `is not prepared for commit_ts`, and `--abort` with `already committing`. The group's range stayed unreadable, all ranges of the
rollback stayed read-only, and a new task published nothing. One run without the kill ended on `is not applied below end_ts` instead.

**Cause.** The group has lost its prepare, and has closed later timestamps. When it is prepared again, it may no longer commit at the chosen time.

**Why it stays.** No fix was written. The only way on is a second commit timestamp for that group, which is
[a wrong answer](bug-rollback-commits-at-two-timestamps.md) unless every task of the ranges has failed first. The dependencies do not ensure that:
a third group may not have had its commit step, and before protocol version 3 there are none. A fix must record a write loss, which fails all tasks, and only then finish each
group alone. Until then the stall is the safe answer, and the way out is a restore into a new cluster.

**Test.** `RollbackTest.knownIssueRollbackEndsAfterALostPrepare` is expected to fail.
