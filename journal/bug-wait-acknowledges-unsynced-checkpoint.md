# `task wait` acknowledged a checkpoint that was not durable

A model that tested the core slowed the owner's `fsync` on `file://` storage, and cut the power as `task wait` exited 0.
`checkpoint.json` came back one publish older, and the acknowledged time could not be restored.

A replacement renames its file and then syncs the directory. A reader in between sees the new version, and a wait, a pause and a
removal are all acknowledged from such a read. So is the owner's own write whose sync has failed.

`FileObjectStore` now syncs the directory itself before it returns a version of a checkpoint that it has not synced yet. Doing
that in the store covers every caller. A process without write permission skips it, because a restore must work from read-only media.

Each reading process pays one sync of the directories for each version that it reads. The publish itself is unchanged. The test is
`FileObjectStoreTest.readReturnsNoCheckpointVersionBeforeItIsDurable`.
