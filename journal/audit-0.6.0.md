# Testing release 0.5.0 and the fixes of 0.6.0

Every tester was a model that had written none of the code. Each showed its finds on the unchanged programs, with a control that leaves
the trigger out. Each had four cores of a saturated machine, so no run judged the 30 s promise. The [bug entries](README.md#bugs) have the details.

## Release 0.5.0

| Part | Runs | Finds |
|---|---|---|
| The core | Nine recorded runs with 250 faults: power cuts, about 4,000 region and leader changes a minute, 185 incarnations of one name, and 18 nodes with faults on the uploader. 592,484 backed-up changes, 596 exports and 12 restores matched the clients' record. | 1 |
| Clients and etcd | 76,767 etcd writes under 75 faults with 149 exact restores; 7,163 transactions with interrupts and short timeouts; 37 variants of input | 7 |
| The operator's tools | Encrypted chains on MinIO with the sample policies, 12 switches between releases, rollbacks with little disk space, and 5 of the 20 alert rules | 5 |

Not covered: 20,000 flush events a second, since four cores gave under 100 log objects a second.

## The fixes

Five more testers read the fixes, and then tried to break them for 15 to 25 minutes each. They made 20 finds, and most of those were
caused by a fix. Each of those fixes had passed its own tests.

| Mistake | Examples |
|---|---|
| Absence was taken for an answer again | A resumed restore took a forgotten commit for an abort, and erased data. A rebuilt checkpoint without a pin lost its parent. |
| A removed refusal had guarded something else | `metadata rebuild` revived a discarded log. That part was undone. |
| A new check had no way out | A full disk on one placement server stopped all commits. A region repair waited for a lost group, and for a pause in region moves. |
| A check met the earlier release | Reads failed during a rolling upgrade, and an old client's rollback left its locks. |
| A guard ran in too many places | Every reader synced the checkpoint's directory, so a restore failed on a full disk. |
| A test did the product's part | A fixture wrote the parent link that no program wrote yet. |

Two rolling upgrades from 0.5.0 under load lost and split no commit. After one of them, the three replicas of each group scanned equal.

## Cost

Commits 98384d33 and 35578e81 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores:

```sh
tidemark bench lag --nodes 3 --rate 6000 --duration 30s
```

| | 0.5.0 | With the fixes |
|---|---|---|
| Lag, p50 | 0.215-0.240 s | 0.226-0.246 s |
| Lag, p99 | 0.359-0.367 s | 0.338-0.354 s |
| Commit latency, p50 | 58.8-60.6 ms | 58.7-59.4 ms |
| Commit latency, p99 | 78.5-88.9 ms | 79.1-83.8 ms |
| CPU of the nodes | 1.84-2.20 cores | 1.86-1.98 cores |

Every run restored exactly. The runs show no cost beyond their own spread. Hot keys, encryption, several tasks, `file://` storage and etcd were not measured.

## Leads that nobody has run

- A follower's first batch from index 1 that spans its snapshot may fail, because the fix for probes below a snapshot skips index 0.
- A rebuilt checkpoint was not tried after a fork or an override, or for an etcd task.
- The owner's refusal of a forged parent link has only a unit test. A child's retention still comes from the cleartext checkpoint.
- etcd: slow storage counts toward a sidecar's resignation while it opens a stream, and a damaged last segment can hide a lost timestamp. The timeline holds unsalted hashes of keys and values, also for an encrypted task.
- A removal that finishes across a loss of metadata could store a version above the registry's, and refuse `task start` until that catches up.
- A compactor that is cut off from ZooKeeper raises no alert, and a refused copy of a child leaves a pin on its parent.
- Concurrent base snapshots overwrite each other's timestamp in `TimestampCloser`, which could delay one by about 14 s.
