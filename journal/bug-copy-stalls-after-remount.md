# `backup copy --follow` never recovered from a remount

A model that tested recovery replaced a `file://` directory by an identical one. Every later round failed, and the process neither recovered nor exited.

The command opened both stores once, and a handle stays bound to its directory on purpose. Each round now opens them again, which for S3 costs a new client.
That alone would have started a new copy in an empty mount point, so after its first round the command requires the copy's marker in the destination.
`BackupCommandsTest.followingCopyContinuesAfterARemountAndSkipsAnEmptyMountPoint` shows it.
