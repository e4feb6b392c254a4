# A copy without the right to delete reread its whole history in every round

A model that tested the second copy gave the destination the documented Get, List and Put. With a backup of 20 MB and no new data, `backup copy --follow` read over 300 MB in 30 s.

The copy's maintenance read every log that replaced a segment, and then the delete was denied. No retirement ever ended, so each round read all logs again. With a retention, it also gave up times
whose objects it could not delete. Maintenance now starts with the probe that `backup compact` uses. A probe leaves a delete marker in a versioned bucket, so the command repeats it only after a failure.
`BackupCopierTest.maintenanceWithoutTheRightToDeleteReadsNoData` shows it.
