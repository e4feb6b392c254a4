# A marker key identifies etcd's history

## Problem

An etcd that is restored, or returns with old disks, keeps its cluster ID and uses revisions again. Release 0.6.0 inferred that from a Raft offset, a hash of the last revision and a
[scan of all keys](bug-etcd-repeated-restore.md). A model that tested it published times that mixed two histories in three ways: with a scan of over 5 s, with a paused task whose histories reached
the same keys, and behind a gRPC proxy. Everything that the sidecar compared could repeat, so each check had needed a stronger one.

## Options

| Option | Result |
|---|---|
| Longer scans, or one for each lagging task | Costs grow with etcd, and equal states still hide different histories. |
| Stay read-only, and fail a task after any loss of all connections | Every restart of a single member would need a new base snapshot. |
| **Put a random value into one key, and map only up to such a marker** | Chosen. A value that is written once identifies every revision up to it. |

## Model

An exhaustive model had clients that write two values, up to three markers, five revisions, and two restores to any prefix of any earlier history. An earlier version without compaction had shown that a
value must never be sent twice. This one adds compaction, and checks that the uploaded revisions are a prefix of the history in which the next marker was written.

| Rules | States | Result |
|---|---|---|
| End the history if the last marker is compacted | 918,948 | Safe, but fails a task whose open watch has every revision. Release 0.6.0 continued it. |
| Append anyway, and let the reader check nothing | 26,105 | The reader uploads revisions of a history that was restored after the marker. |
| The reader checks only the marker at which it opens | 25,087 | The same: that marker survives the restore. |
| The reader checks only the next marker | 249,116 | A restore and a compaction let the timeline append a marker of the second history, and both are uploaded. |
| **The reader checks both** | 1,877,558 | Safe, and passes a compacted marker |
| Both, and the reader's connection may stay on the old history (four revisions) | 1,468,501 | Safe. With five revisions the search was stopped at 7 GB. |
| Both, and the connection survives a restore, as behind a proxy | 21,864 | One restore suffices for a violation. |

The first plan was to continue after a compaction only if a stream had been open since the marker. That needs the timeline, which also runs in coordinators, to know the sidecar's streams. Checking both markers
in the reader needs no shared state. The model leaves out the base snapshot, whose pages follow the reader's rule, and the deletes that a compaction drops, which the key count still finds.

## Decision

- `readWatermark` returns the newest revision if that is a marker, whoever wrote it, and otherwise puts one. Two backups of one etcd therefore do not answer each other's markers for ever.
- Each attempt has a new value, and the put has no condition. A late put is an ordinary revision.
- A reader sees the next marker among its events, at no cost. Only a batch that ends between two markers reads the key.
- A source refuses etcd's gRPC proxy, which lists no member with the ID in its own headers. It also refuses a connection on which two members answer. A target still accepts a proxy.
- `StateCheck`, `RowHashes`, `ConnectionEpoch`, `Fingerprints` and the Raft offsets are deleted, about 570 lines. The timeline no longer holds hashes of users' values.

## Upgrade

An entry of 0.6.0 has no marker, and is taken as continued if the cluster ID is the same and the revision has not fallen. Keeping the fingerprints for that one comparison would have kept most of the deleted code.

A process of 0.6.0 would take a position without its hash for another history, and fail every task. Waiting for the new protocol version would have needed the fingerprints too. A marker's revision is one known put,
so its hash is cheap to compute, and each position has it. While both releases run, a sidecar of 0.6.0 can store the marker like any key. A restore omits it; an export shows it.

`ChangeSource.getConnectionEpoch` stays, deprecated and never called, so that an adapter which overrides it still compiles. Such an adapter loses the scan.

## Cost

Write access to one key, and 5.8 revisions a second, measured under load with the default flush interval. A full etcd stalls the backup. Each page of a base snapshot needs two more small reads.
A takeover no longer scans etcd, which took 2 to 8 s for 500,000 keys, and the sidecar needs no heap for each key.

## Tests

`SourceHistoryTest`, `EtcdSourceTest`, and `namesTheMarkerUntilTheUserMayWriteIt` and `catchUpMakesEtcdSendTheBacklogOnce` in `EtcdConnectionTest`.
