# One failed read ended a command

A model that followed up leads from code reading listed both cases.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `task wait` exited 3 if storage briefly hid `checkpoint.json` | The coordinator passed the damage on, and the client retries only outages | For a live task it counts as an outage, so a permanent loss now ends the command at its timeout | `TaskCommandsIT.waitRetriesWhileTheCheckpointIsMissing` |
| A `file://` read failed with `ESTALE` | On NFS, another client's replacement invalidates an open file | A read is attempted three times | `FileObjectStoreTest.readIsRetriedAfterAStaleFileHandle`, without a real NFS server |
