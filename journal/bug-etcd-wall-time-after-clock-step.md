# After a clock step ahead and back, a restore of etcd to a wall time lacked writes

A limit that the manual listed. The metadata server's clock was an hour ahead for some seconds. Every write of the following hour got a
timestamp at the end of that hour, and a restore to a wall time within it exited 0 with the state from before the step.

## Cause

A closed timestamp is permanent, so later versions must get later timestamps. Nothing in the backup showed that they were no longer times.

## Fix

The timeline records each reading that is over 3 s from the closed timestamp in `ClockHistory`. A reading that is behind makes the next seconds
ambiguous, and all of a gap that it falls into. The coordinator that `checkpoint.json` names as its owner copies those periods there, and a
read refuses a wall time in one. Decimal timestamps and `latest` still work, and so does a resumed restore.

A model that retested this kept the clock ahead for longer than its step, and the times before the last seconds still lacked writes. Each process now compares the clock with its
monotonic clock, which tells a step from an outage. A step back by the length of such a step ahead makes all times since then ambiguous.

A third model stopped etcd while the clock was behind, and the times of that outage were not refused, because the timeline read no clock then. It now does so also when etcd
does not answer. After an outage of the backup itself, the first reading adds the closed times that the clock can have passed meanwhile. A new process cannot bound those, and adds all.

## Rejected

- Recording every time up to the closed timestamp at once. A model that retested this set the clock back an hour for 5 s, and the whole previous
  hour was refused for good.
- Ignoring a step ahead. It may correct a slow clock, and a restore would then have writes from after its time.
- Refusing every gap. A reboot looks the same as a step ahead, and the times of an outage are promised to be restorable.
- Marking the version records. The records that show the step follow the ambiguous time at any distance.

## Remaining

While the clock is ahead, no fix exists: a run with a clock that is 15 s ahead gives the backup the same readings as a run with a correct clock that began 15 s
later. The same holds afterward for a step ahead that no process has measured, as at a reboot, because an outage of that length gives the same readings too. Only the times that the clock
passes again are then refused. Matching the return with an earlier gap of the same length would refuse days of exact times after a chance match with an outage.
`TimelineTest.knownIssueRecordsTheTimesOfAClockThatWasAheadFromAReboot` shows it.

The step back must be seen: if the backup never runs between it and the end of the period, nothing is recorded. If it stops for good while the clock is behind, the
rest of the period is not recorded either. A checkpoint that `backup repair`
rebuilds lacks the periods, and release 0.5.0 neither records nor refuses them.

`TimelineTest` has a `knownIssue...` test also for a clock that is still ahead, one that returns in two steps, and a backup that stops for good.

### A clock that is behind twice

The exact times in between are refused, as a model that retested this showed. It proposed to let a step ahead cancel an earlier step back of the same length. That would give wrong answers, because two clocks have the same readings:

| Steps | First | After -8 s | After +8 s | After -8 s |
|---|---|---|---|---|
| Behind twice | Correct | Behind | Correct, so its times are exact | Behind |
| Ahead twice | Ahead | Correct | Ahead, so its times lack 8 s of writes | Correct |

The backup has only that clock and monotonic ones, which measure steps but no offset. Both rows occur when the leadership alternates between two metadata servers whose clocks differ. A refusal loses nothing,
because decimal timestamps still restore. `TimelineTest.knownIssueRecordsNoExactTimeOfAClockThatWasBehindTwice` and `recordsTheTimesOfAClockThatWasAheadTwice` share their readings.

## Cost

Each coordinator reads one document a second. A period can begin at the start of an outage that adjoins the step ahead.

## Test

`TimelineTest.recordsEveryWallTimeThatLacksCommitsAfterAClockStepAheadAndBack`, `recordsTheTimesOfAClockThatStayedAhead`,
`recordsTheTimesThatAClockPassesAgainWhileTheBackupIsDown`, `recordsTheTimesThatAClockPassesAgainWhileTheSourceIsDown`, `ClockStepRecorderTest` and `WallTimeTest`.
