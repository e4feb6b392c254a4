# A copy that had expired the restored time refused the child with a misleading error

A model that tested the guards gave a copy a shorter retention than its source, and restored an older time with `--continue-backup`. Every `backup copy` exited 1 with the message
of a restore, which did not say that it meant the copy. An empty child stayed in the copy as `running`.

The command pinned the parent's copy only after it had created the child. It now checks first, stores nothing, and advises a new `--destination`.
Copying the older snapshot and logs was rejected: garbage collection relies on a window never naming an earlier directory again.
`BackupCopierTest.copyThatHasExpiredTheBaseOfAChildAdvisesAnotherDestinationAndStoresNothing` shows it.
