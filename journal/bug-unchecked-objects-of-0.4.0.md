# Uploads and snapshot parts of release 0.4.0 were trusted

Release 0.5.0 documented both as limits. A model that reviewed the journal and the manual listed them as bugs.

## Uploads

During an upgrade, the owner published offsets whose segments it had never found. An agent of 0.4.0 [names no objects](found-objects.md), and its cursors let the store truncate what it has uploaded,
so the owner took its reports, and the start of every unrecorded stream, on trust.

The owner now reads them from the log. `LogScanner` lists the segments after the checkpoint and reads each footer once. A report waits for a scan that started after it arrived, and is released only if its offsets and its
chain of footers are there. An agent of 0.4.0 ignores a rejection, so the task stalls until that node is upgraded, and the new agent then uploads the hole again. An earlier guess was that a check could only report the loss.
That holds only during the base snapshot: afterward the published checkpoint keeps the records in the store.

**Cost.** Until the last node is upgraded, each publish waits for a listing, and each segment costs a read of its footer. The listing starts at the checkpoint, so it is long during a stall or a base snapshot.

**Limits.** What an owner of 0.4.0 has already published or recorded is not checked again, as `TaskStateMachineTest.knownIssueOffsetsThatAnOwnerOfRelease040PublishedAreNotChecked` shows. A scan does not follow a run's first delta to a parent before the checkpoint.

**Test.** The four tests of `TaskStateMachineTest` that name release 0.4.0 or a scan. They replace two tests that asserted the trust.

## Snapshot parts (open)

A snapshot part of that release passes as the manifest once the other snapshot objects are deleted, so a read omits the other ranges. Parts have [the form of a manifest](untrusted-inputs.md), and only a manifest states the ranges of the task.

No reader can fix that. Take task A with ranges R and S, and task B with only R, and delete every object of A that covers S, and its log. Rename its part for R. Every remaining object of A is one that B
could have written, including the encrypted ones, so a reader accepts both or neither, and B must stay restorable. A restore of other ranges is refused, and the restored ranges are exact.
`RollingSnapshotTest.knownIssuePartOfRelease040PassesAsTheManifestWithoutOtherSnapshotObjects` shows it.
