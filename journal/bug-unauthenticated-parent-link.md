# An edit without a key changed what an encrypted backup restored to

A model that tested the operator's tools lowered `parent.restored_ts` in the cleartext `checkpoint.json` of a continued backup, and recomputed its CRC. `export` and
`backup verify` exited 0 without a committed payment. In any encrypted backup, it could also declare a rolling snapshot to be an inherited base.

A model that read the code for the same mistake found two more ways. A `parent` that was added before the base snapshot made the owner encrypt an empty base manifest.
A file ID in `window`, which anyone can read from a trailer, switched off the check that exposes a snapshot part of release 0.4.0.

## Fix

With a keyset, `Backup.openParent` reads the base manifest. It must list no files, and name the same parent. The owner cannot copy that name from the checkpoint, or it would
authenticate the forgery. The restore has the keyset, so it encrypts the link into the child's `keys`, and the owner checks that. Passing the link through the registry was the
first idea, but would have changed the task's record and its copies on the nodes. The check for parts now depends on the encrypted manifest's own form.

The check first ran only with a keyset. A model that tested the change showed that a rebuilt checkpoint could make the same false claim in clear, so it now runs whenever the manifest is readable.
That model also ran a build in which the restore and the owner did not yet write the link, and the unit tests passed because their fixture writes it.

## Limits and cost

A child that release 0.5.0 created has no authenticated link, so its `parent` can still be edited until its first own snapshot replaces the base.
If it has no base manifest yet, the owner [checks the link against the registry](bug-stale-version-accepts-forged-parent.md). A part of release 0.4.0 still passes if every object that shows more ranges is deleted. An encrypted child now needs its base manifest to read its parent.

`ContinuedBackupTest`, `KeyRecordTest` and `RollingSnapshotTest` have a case for each way.

**Open.** `ContinuedBackupTest.knownIssueEditedRestoredTimeOfAChildOfRelease050ChangesItsState` shows the edit of a published child of 0.5.0. No encrypted object of such a child depends on the link,
so the edited backup equals an honest one that was restored to the other time, and a reader must accept both or neither. Sealing the link later does not help: the same writer can delete the seal, and
the result is again an honest backup of 0.5.0. Only refusing every such child would close it, and their backups must stay restorable. A truncation past the child's own snapshot ends the dependence.

A child also took its [retention from cleartext](bug-cleartext-retention.md).
