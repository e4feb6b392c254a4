# Uploads and snapshot parts of release 0.4.0 are trusted

**Open.** Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it shows.** The owner publishes offsets whose segments it has never found. And a snapshot part of that release passes as the manifest
once the other snapshot objects are deleted, so a read omits the other ranges.

**Cause.** An agent of 0.4.0 [names no objects](found-objects.md), and its cursors let the store truncate what it has uploaded. Its parts
have [the form of a manifest](untrusted-inputs.md), and only a manifest states the ranges of the task.

**Why a part passes.** Once the other objects are deleted, the part equals the manifest of a 0.4.0 task that has only its ranges, so a reader must accept both or neither. The keys of later logs could expose it,
but a restore to the snapshot's time needs no log, and those can be deleted too. A restore of other ranges is refused, and the restored ranges are exact.

**Left to try for uploads.** Prove the log from storage once, before the first publish after the upgrade. That only reports a loss: the cursors of 0.4.0 have already let the store discard the writes,
and the compactor's next log finds the same gap.

**Test.** `TaskStateMachineTest.knownIssuePublishesUncheckedUploadsOfRelease040` and
`RollingSnapshotTest.knownIssuePartOfRelease040PassesAsTheManifestWithoutOtherSnapshotObjects`.
