# A restore raises the revision of an empty etcd before it writes a row

## Problem

A model that tested against public bug reports resumed a watch of a real `kube-apiserver` 1.34 after a restore of release 0.6.0. The restored etcd counted from 1, so the
watch asked for a future revision. etcd accepts that and waits. The client got status 200, and then neither the next event nor an error. Every kubelet resumes that way.

etcd's own remedy is `etcdutl snapshot restore --bump-revision --mark-compacted`, which edits a stopped member's files. Tidemark restores through the client API, where a revision
can only be created by a write.

## Options

| Option | Why not |
|---|---|
| Tell the operator to restart all clients, as 0.6.0 did | On a large fleet one is forgotten, and it then fails silently. |
| Write an etcd snapshot file | It ties the adapter to etcd's storage format, and needs access to each member's disk. |
| Raise the revision after the rows | Keys would keep low revisions that the source also used. A stale compare-and-set, which is how Kubernetes updates an object, could then match another value. |
| **Raise and compact first, and then write the rows** | Chosen. Every restored key has a revision that the source never had, and a refusal comes before any row. |

The write is a put of the progress key with `ignore_value`, under the fence of all other writes. It needs no second key to clean up, and a delayed copy changes nothing.

## How far

The restored time's revision is not enough: clients have seen everything up to the disaster. So the restore reads the last revision of each incarnation that has published a later time,
and adds a tenth, or at least 20,000, for what the source committed after that. etcd's manual suggests a billion, which writes cannot reach. If a last revision cannot be read, the restore warns.

## How fast

Writes a second into etcd 3.4.16 on loopback. The client and all members shared four cores, on a machine with a load average of 45 to 60. Each cell lists three runs.

| Writes at once | One member | Three members |
|---|---|---|
| 1 | 314, 806, 966 | 121, 347, 274 |
| 16 | 1,994, 3,704, 3,962 | 1,279, 1,914, 2,579 |
| **256** | 6,486, 7,024, 7,416 | 5,916, 5,245, 5,800 |
| 1,024 | 4,335, 8,386, 5,991 | 5,185, 5,701, 5,976 |
| 256, with a compaction after each 5,000 | 5,067, 5,478, 5,931 | 4,160, 6,042, 5,152 |

The compactions keep the writes within a quota of a few MiB. The smallest raise adds about 4 s to a restore. The limit is three million writes, or about ten minutes.
It is a count and not a measured rate, so that a dry run gives the same answer and a refusal leaves the target untouched. Many Kubernetes clusters are far beyond it. The refusal
therefore gives the `etcdutl` command with its number, and names `--no-bump-revision`.

## Never compacting other keys

The restore raises only a target without any key, and checks that again before and after each step. It compacts at a revision that it read before the second check.
A target that holds only the marker of a backup counts as not empty, because a compaction could fail that task. Any other target gets a warning if its revision is below the source's.

## Resuming

The progress record has the goal until the target has reached it and is compacted. No row is written meanwhile, so a resumed restore can check again that the target is empty.
Afterward the record has the revision that was reached. Without that, the resumption of a restore whose source was still running warned that the revision was too low.

A model that tested the restore killed it during the raise, and let the source run past the stored goal. The repeated command exited with status 0 and no warning, at revision 20,046 against
a published 25,851: it never compared a stored goal with the source. A warning would have been the smallest fix. But no row exists yet, so a resumption now takes the higher of the stored goal
and the one that a new restore would choose, under the same limit of writes. Only a restore that has finished its raise is left with the warning.

## Wrong guesses

- The first version read the revision through the lowest key, as the source does. That refused a user who may use only the restored prefix and `/tidemark/`, whom 0.6.0 accepted.
- The error at etcd's quota said to raise the quota. That was not enough, because the alarm `NOSPACE` outlasts the restart. It now names `etcdctl alarm disarm`.

## Not tested

`etcdutl --bump-revision` is newer than the etcd that was available. Its source shows that it handles an empty snapshot. A target whose compacted revision had been edited to a billion took a
restore of a source at 300 million without further raising.

## Tests

`LeaseAndVersionRestoreTest` fails a restore after each of its writes and resumes it. `RevisionBumpTest` and `EtcdRestoreIT` use a real etcd. With `kube-apiserver`, the resumed watch got an error.
