# `task wait` acknowledged a checkpoint that was not durable

A model that tested the core slowed the owner's `fsync` on `file://` storage, and cut the power as `task wait` exited 0.
`checkpoint.json` came back one publish older, and the acknowledged time could not be restored.

A replacement renames its file and then syncs the directory. A reader in between sees the new version, and a wait, a pause and a
removal are all acknowledged from such a read. So is the owner's own write whose sync has failed.

A coordinator's `FileObjectStore` now syncs the directory itself before it returns a version of a checkpoint that it has not synced yet.

The first fix did that in every process that may write there. A model that retested it found that `export` then fails on a full or
failing disk, or on a mount without directory sync, where 0.5.0 had restored. Only coordinators acknowledge from such a read, so only
they sync. `plainReadOfACheckpointNeedsNoDirectorySync` covers that.

Each coordinator pays one sync of the directories for each version that it reads. The publish itself is unchanged. The test is
`FileObjectStoreTest.readReturnsNoCheckpointVersionBeforeItIsDurable`.
