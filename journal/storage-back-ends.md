# One module for each storage back end

`backup/archive` held the stored formats, the S3 client, the directory back end and Object Lock. Every module that read a format
got the AWS SDK, and `StorageUrl` and `ObjectStores` named both back ends, so a third one would have changed both and added its SDK to all.

## Options

| Option | Result |
|---|---|
| Keep the interfaces in `backup/archive`, and move only the two back ends | Not possible. Fifteen test classes of `backup/archive` open storage, so it and the directory back end would depend on each other, which Maven refuses. |
| Keep the directory back end in `backup/archive` | It would be the one back end that bypasses the interface, and the one that nearly all tests use. |
| **A module `backup/storage` for the interfaces** | Chosen. The import changes in over 200 files, once. |

`StorageBackend` parses its own URLs and opens a store. Reading an earlier state and locks are optional methods, because a directory has neither.
`ObjectStoreContract` is in a test JAR that each back end runs. `backup/archive` depends on the directory back end at run time, since that needs no library.
`ArchitectureTest` lets only the launcher and the test kit name a back end's classes.

`S3Settings` stays in `backup/storage`. It is four strings without the SDK, and the launcher passes it through `TaskAdminClient`.

The directory back end lost its shared file lock. It excluded only writers of release 0.4.0, which are no longer supported peers.
