# Retention keeps two more compaction intervals

If the clocks of the cluster, the storage and the compactor jump together by less than two compaction intervals, the stored objects equal those of elapsed time.
Release 0.6.0 had the compactor [record such steps](bug-clock-jump-expires-early.md) against its monotonic clock. That missed every jump while no compactor ran, and a repair of the window lost the record.

| Option | Covers | Cost |
|---|---|---|
| Keep the detector | Any number of jumps, if a compactor runs | A class, a stored list, and its copying |
| **Always keep two more intervals** | One jump in each retention period, with or without a compactor | 20 minutes of log: 0.04% of 35 days |
| Both | Both | Both |

Several short jumps of every clock within one retention period are beyond the fault model, and the detector gave no guarantee that an operator could rely on. It is deleted.
The steps that 0.6.0 has stored still count until they expire.

Two places would have been surprising with a fixed 20 minutes:

- **`backup copy`** does not know its source's compaction interval. A jump can hide only in the logs that exist, so the interval is the configured one or the longest log, whichever is shorter.
- **`backup truncate`** adds nothing. The operator names the time and the dry run prints it, and a script that truncates just outside the retention would have begun to fail.
  After a short jump of every clock, it can therefore cut up to two intervals into the retention.

**Test.** `RetentionTest.shortJumpOfEveryClockGivesUpNoTimeEarly` was an expected failure without a compactor.
