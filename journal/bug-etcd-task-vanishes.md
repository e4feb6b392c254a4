# An etcd task vanished with an old metadata disk

Found by a model that read the code for the causes of other bugs. If the disk predated `task start`, the registry lacked the task, and no
status or alert named it while the backup stood still.

**Cause.** Only the bundled store's nodes kept a copy of the live tasks.

**Fix.** Each sidecar runs the same `TaskRecordCopy`. The task is registered again, and then continues, or fails with a reason if the timeline
has lost its versions.

A model that retested this saw `backup start` lose the race with that registration, and stop all processes. It now uses the registered task.
`BackupStartCommandTest` forces that order. If the command wins, it starts a new incarnation as before, and the lost one waits for the name.

**Cost.** A sidecar has the file `tasks` in its data directory.

**Test.** `SidecarRecoveryTest.sidecarRegistersATaskAgainThatTheMetadataHasLost`.
