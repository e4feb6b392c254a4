# A compactor whose clock was ahead wrote a log for each publish

A model that read the code found it. A log is due one interval after the compacted time, by the compactor's clock. If that clock was an interval ahead of the cluster's, every
publish was due, and `window` grew by several entries a second.

Waiting for the checkpoint to reach the due time needs no clock, but leaves the end of a stalled task's log uncompacted. Instead, a log that is shorter than an interval now waits until
half an interval has passed since the compactor last reached the checkpoint. The clock's offset cancels in that difference, and a right clock never waits.

`CatchUpTest.clockThatIsAheadWritesAtMostTwoLogsInAnInterval` shows it.
