# A truncation could not give up a lost file of the last compacted log

A model that tested the restore tools deleted a file of the last log, which ended at a snapshot, and truncated up to that snapshot as the runbook says. Every run exited 3 for a file that no time needed.

The window keeps the last log for its replay state, and the check before a deletion read all of its files. If such a log ends at or before the oldest snapshot and a file is damaged,
the check now reads that snapshot instead. It tries the files first, because they are far smaller. `GarbageCollectionTest.truncationGivesUpALostFileOfTheLastLog` shows it.
