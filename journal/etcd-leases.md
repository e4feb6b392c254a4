# Leases are an annotation of a record, and a restore writes leased keys last

## Problem

A model that tested against public bug reports restored the etcd of a real `kube-apiserver` 1.34. An API server keeps its address under a lease
of 15 s. Release 0.6.0 restored that key without one, so the `kubernetes` service routed clients to a dead address for ever. The manual said so,
but no command could list such keys, because the backup did not know them.

## Where to store a lease

| Option | Why not |
|---|---|
| A second key for each leased key | etcd uses every byte string as a key, so no key space is free. A restore of one prefix would need a second range. |
| In the version record of the commit | A new snapshot keeps only the newest version record. |
| A prefix of the value | Every checksum, export and restore into the bundled store would have to remove it, and could not tell it from a value of 0.6.0. |
| An object that lists the leases | Compaction, retention, copies and verification would each need a rule for it. |
| **Two spare bits of the record's value length, and 16 bytes after the value** | Chosen. |

Compaction, sorting, copies and range filters move records as bytes and ask `Records.getSize` for their length, so none of them changed. Checksums, `export` and
`backup changes` read the key and the value, so they give what they gave before. The bundled store's files keep their bytes and their format version.

The bits have three states: unrecorded, no lease, and a lease. One flag for each incarnation would be wrong for a task that runs through the upgrade: its
old keys pass into each new snapshot without a lease. With three states, the restore counts exactly the keys that it cannot vouch for. The price is that every
new file of an etcd backup has format version 4, also without any lease. Sidecars therefore write none before protocol version 4.

## Two copies of a version can differ

The first plan was to treat the lease as part of the value. That would have made healthy backups unreadable. An event has only the lease's ID, and the TTL needs
`LeaseTimeToLive`, which knows nothing once the lease has ended. Two sidecars may upload the same revision, one before and one after that end, or one
of each release. A reader calls two different copies of a version damage. So it now compares only the values, and a merge keeps the copy that says most.

A key whose TTL nobody read gets 60 s, and the restore says how many there are. The sidecar keeps no cache of TTLs: it asks once for each distinct
lease of a batch, 32 at a time. A cache would go stale when a client grants an ID again.

## When a restore attaches them

| Option | Why not |
|---|---|
| With their rows, in key order | A key with 15 s expires before a long restore has read it back. |
| The same, with keep-alives | A killed or paused restore still loses them. |
| Write without a lease, read back, then attach | A delayed copy of the first write, or a second process of the same restore, can detach a key for ever. |
| **Write them once, after the rest has been read back** | Chosen. Every write of such a key has a lease of its TTL, however late it arrives. |

They wait in a temporary file, so memory stays bounded. A resumed restore writes all of them again, and its read-back skips exactly their keys.
The cost is that they are not read back. If a lease ends before its last key is written, that key gets it granted again.

## New IDs

`etcdctl snapshot restore` keeps the IDs, and keeping them here would make a grant safe to repeat. But a surviving client could then renew its
lease, and would never learn that the keys which it attached after the restored time are gone. With a new ID its renewal fails, and it registers again.

The first version let etcd choose the IDs. A model that tested it paused a restore, repeated the command, and then let both run. Both exited with status 0, and 319 of 800 pairs of keys no longer shared their lease,
because each process had its own. Fencing the earlier process would need a token in every write and in the record's deletion, and a delayed request could then end a healthy restore. Instead the ID is now a hash of
the source's lease and the progress key's create revision, so all processes of a restore send the same writes, as they do for other rows. A process that finds the lease granted renews it once.
Otherwise a resumed restore could attach keys to a lease that is about to end.

## Tests

`LeaseAndVersionRestoreTest`, `LeaseRecorderTest`, `BlockFileTest`, `EtcdTargetTest` and `EtcdRestoreIT`. A backup of the released 0.6.0 was also upgraded by killing one
process at a time, then compacted, verified and copied. Restores from the backup and from its copy gave the keys that were written after the upgrade their TTLs, and warned of exactly the others.
With `kube-apiserver`, the old address left the service.
