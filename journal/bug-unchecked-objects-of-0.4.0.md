# Uploads and snapshot parts of release 0.4.0 are trusted

**Open.** Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it shows.** The owner publishes offsets whose segments it has never found. And a snapshot part of that release passes as the manifest
once the other snapshot objects are deleted, so a read omits the other ranges.

**Cause.** An agent of 0.4.0 [names no objects](found-objects.md), and its cursors let the store truncate what it has uploaded. Its parts
have [the form of a manifest](untrusted-inputs.md), and only a manifest states the ranges of the task.

**Left to try.** Prove the log from storage once, before the first publish after the upgrade. Compare the ranges of a manifest with those
that the later logs cover.

**Test.** `TaskStateMachineTest.knownIssuePublishesUncheckedUploadsOfRelease040` and
`RollingSnapshotTest.knownIssuePartOfRelease040PassesAsTheManifestWithoutOtherSnapshotObjects`.
