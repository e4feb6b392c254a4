# Keys, feeds, manifests and responses that were taken on trust

Four faults had one shape: a name or an interface stood in for a check.

## A keyset path is not a key

One node with another valid keyset for 20 s left a backup that no keyset could restore, while status was healthy.

| Where to record the keys | Result |
|---|---|
| The task registry | Lost with the cluster, when an operator most needs the list |
| `checkpoint.json` | Only the owner may write it, and 0.4.0 would drop the field |
| An object of its own, `keys` | Chosen. Release 0.4.0 ignores it, and it costs each node one GET in 30 s, off the flush path. |

Key IDs alone are not enough, because two keysets can give one ID to different keys. The record holds an empty plaintext
encrypted with each key. We expected to need a new trailer for objects to name their key, but Tink already starts every
ciphertext with the key's ID, so the objects of 0.4.0 can be listed too. Those could change key in mid-file, because the
keyset was reloaded for each frame; a writer now keeps one keyset for a whole object.

An incarnation of 0.4.0 has no record. Letting the first writer create one would let the wrong host decide, so an operator
does it with `keyset add`, which compares the keyset with the stored objects.

## The feed

Keeping every region's highest watermark would cost time per region on each flush. The agent keeps two watermarks a group,
the latest and the highest, and a record above the closed timestamp passes with two comparisons.

Stored records do not name their group, so a reader cannot repeat that check. It uses the proof instead: every write up to
the proven time is in a segment that was already read, so a segment with only new offsets cannot hold one. This misses a
record that is below its own group's watermark but above the proven time. A read of all ranges includes such a record anyway.
It also misses a record older than the compacted logs, which looks like one that they hold.

## Manifests

A part of a rolling snapshot had the form of a manifest, and the manifest is the only place that states the task's ranges.
Parts now have their own kind, and the window records each manifest's file ID. For an entry of 0.4.0 the evidence is the
older snapshot and the data files that the manifest does not list. If 0.4.0 has already deleted both, nothing remains to compare.

## Responses

Verifying S3's response checksums would not cover ranged reads. The formats have their own checksums, so a read that fails
one is repeated, and only three failures count as damage. The repeat must bypass the prefetched tail of the file, which may
be the damaged response. `UntrustedInputTest` damages each response of an export in turn.
