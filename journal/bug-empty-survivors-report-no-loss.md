# An override of two empty replicas reported that nothing was lost

**Found by** a model that read the override. Another reproduced it on real processes.

**How it showed.** All metadata and two of three disks were lost. The third node died just after `metadata rebuild`, and was removed by force. The survivors logged
`no committed entry is lost`, and led groups without a region. No repair ran, and `node list` showed no problem. If they started after the removal, they elected a leader without any override.
The backup was not wrong: the owner saw the fork and failed the task.

**Cause.** Survivors without a term and no progress record were taken for a group that had never elected a leader.

**Fix.** The removal records that a group has committed entry 1, unless the table says that it still waits for its first regions. The override is then lossy.
A replica that starts while the table has such evidence expects that entry too, and so waits like any replica that has lost its disk.

**Limit.** A group that has received only a part of its first regions still relies on the progress records, which follow within 10 s.

**A regression.** At first, a forced removal during `cluster initialize` was lossy too, which seemed harmless. A model that retested the fix showed that the repair then created the whole key space in
one group, beside the initial regions of the others. Scans returned 40 of 120 writes. While the initialization is in progress, the removal now assumes no entry, and no repair creates a range.

**Cost.** One read of the metadata for each removal and repair.

**Tests.** `EmptySurvivorsTest`, `OverrideDuringInitializationTest`.
