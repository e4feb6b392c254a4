# The compactor does not rebuild a damaged log from its segments

**Open.** A model that read the code listed it. Garbage collection finds the damage before it deletes the segments, keeps them and reports it. `--to latest-provable` reads them, but an
ordinary restore fails until the object is put back or its times are truncated.

Writing the log again and swapping its entry in `window` is unsafe. Garbage collection retires every unnamed directory that a named log covers, and relies on such a directory never being named again. A collector that
is paused before its delete could then remove the new log after the segments are gone. A fix needs a state in `window` for a replacement in progress, which compactors of 0.5.0 would have to refuse.

`WindowRepairTest.knownIssueDamagedLogIsNotRebuiltFromItsSegments` shows it.
