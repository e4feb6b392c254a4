# Nothing rebuilt a damaged log from its segments

A model that read the code listed it. Garbage collection finds the damage before it deletes the segments, keeps them and reports it. `--to latest-provable` read them, but an
ordinary restore failed until the object was put back or its times were truncated.

Writing the log into a new directory and swapping its entry in `window` is unsafe. Garbage collection retires every unnamed directory that a named log covers, and relies on such a directory never being named again. A collector that
is paused before its delete could remove the new log after the segments are gone. That seemed to need a new state in `window`.

**Fix.** `backup repair` writes the new files and a `manifest-UUID` into the log's own directory, which stays named throughout, and then swaps the entry. The segments must prove the log, as in any compaction.
The damaged objects go with the directory. The compactor does not do this by itself, because it promises to report damage: storage that loses objects needs an operator.

**Cost.** `backup repair` of an intact window now reads the logs of the last grace period. If the window is lost later, a `backup repair` of 0.5.0 sees only the first manifest.

**Test.** `WindowRepairTest.damagedLogIsRebuiltFromItsSegments`.
