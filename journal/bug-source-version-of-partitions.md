# A source version that was too low with several partitions

A model that tested the store boundary wrote an adapter with three partitions. At the time of commit 3, `export` had commit 3 and
`backup resolve` printed version 1. Only the first partition's stream holds version records, and it has none for a commit that touches only other
partitions. The contract test hid that, because its workload always wrote to the first partition.

| Option | Verdict |
|---|---|
| The first partition writes a record for every version of an interval | A store whose versions are byte positions would get millions of records for one commit. Stored backups stay wrong. |
| A record that names a run of versions | A new format, and stored backups stay wrong. |
| Every partition writes records | The empty key belongs to one partition, and coverage is by key. |
| **The reader also looks at the next record** | Chosen. The versions of an interval have consecutive timestamps, and its last version always has a record. So the version at T is the larger of the newest record's, and the next record's minus its distance from T. |

The fix needs no format change and corrects stored backups. It reads log after T, which a restore otherwise never needs. If that log is damaged,
the version is reported as unknown and the rows still restore. A source with one partition, such as etcd, skips the read.

`PartitionedStoreTest` now writes to random partitions. Both of its seeds fail with the earlier reader.
