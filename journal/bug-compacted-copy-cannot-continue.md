# After `backup compact` on a copy, `backup copy` failed for good

A model that tested recovery compacted a second copy, and ran the next round after the source had compacted and deleted its segments. Every round exited 3, although the source was intact.

The copy's compacted time lay inside a log of the source. The copy could reach that log's end only from segments, which it had never received and the source no longer had.
It now writes the rest of that log as a log of its own, from the source's compacted files and with the source's replay state.

Replacing the copy's logs by the source's, or letting logs overlap, looked simpler. But a log that starts before the compacted time counts as abandoned, so the copy's own maintenance
could have retired it during its upload. The cost is one log that is rewritten instead of copied. `BackupCopierTest.compactedCopyContinuesAfterTheSourceHasDeletedItsSegments` shows it.
