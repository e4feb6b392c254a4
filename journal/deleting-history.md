# What it takes to delete history

An audit of 0.4.0 lost history in three ways, and got wrong answers with exit status 0 in a fourth. The concurrency of
maintenance held up. Each fault came from a fact that maintenance took on trust: a name, a clock, a right, or the presence of
one object.

## A name that fails to match

The audit copied `payments/` to `payments-year-end/` and compacted the copy. Of 7.6 MB, 822 bytes remained. Windows and
manifests store names that begin with the task name, so the copy read the original's objects, and the collector deleted
everything in the copy that the window did not name.

| Option | Verdict |
|---|---|
| Refuse a directory whose checkpoint has another task name | Safe, but a year-end copy is a reasonable thing to want, and existing copies would be unreadable. |
| Store relative names | Needs a new format, and does nothing for the manifests that exist. |
| Replace the task name when reading | Chosen. No format changes, and old copies become independent. |

That fixes one way for names to differ. The kind is "delete whatever is not named", so the collector changed too:

- A directory is deleted only while the window lists its retirement. In 0.4.0 the retirement was removed first, and its
  absence was the permission to delete. Now it is removed last, which also lets an interrupted deletion resume.
- An abandoned directory is first retired, with a grace period, and only if every directory that the window names exists.
- Before a delete, the replacement's manifest is compared with a listing, by name and size. Reading the files again would also
  catch an overwrite of equal size, but would double the reads of compaction. `backup verify` does that.

The same change fixed short retentions. Segments were deleted only through a log that was past its grace period and still in
the window, and a retention below the grace period left no such log. A later log now vouches for them.

## One clock

The code said that counting back from the compacted time made retention immune to clocks. But the compacted time is
placement's clock. With it an hour ahead, a time 87 s old was discarded under a retention of 10 minutes.

| Option | Verdict |
|---|---|
| Also ask the compactor's clock | The audit had both wrong. They usually share a time server. |
| Compare timestamps with the storage's current time | The first idea. It fails if the cluster's clock was behind and is corrected: new data then looks old to both. |
| Measure each age on one clock only | Chosen. Timestamps are compared with timestamps, and a log's modification time with the newest log's. |

The chosen rule needs no agreement on the time of day and no tolerance. It costs up to one compaction interval of extra
window, and a pause of retention after a bucket is moved. `backup truncate` takes a time from the operator, so it compares
that time with this machine's clock and with the storage's.

## One object

Without `window`, a backup looked as if it had never been compacted. A second copy of the window would not help existing
backups, so `backup repair` rebuilds it from the manifests. To make a manifest mean "finished", deletion now removes manifests
first. Among overlapping logs of concurrent runs it selects the set that covers the most time.

The first design started the rebuilt window after the last gap. The compactor would then have deleted the intact history before
the gap as abandoned. A rebuilt window therefore keeps its gaps, which readers already refuse to cross.

Telling a lost window from one that never existed was harder than expected. A first compaction that is killed leaves a log and
no window, and that backup is whole. The evidence is a log or snapshot that starts after the base snapshot, or a first log
whose last segment is gone. The second test needs the keyset, so `describe` can miss the loss for an encrypted backup with
exactly one log.

## Rights and reports

The documented node policy could write `window`, so `backup truncate` raised it and then failed to delete. The policies now
separate the roles by object name, and the commands first delete a name that does not exist, which tests the right and changes
nothing. Amazon S3 can also forbid overwrites with `s3:if-none-match`. The MinIO release that the tests use has no such key.

Damage reports are an object beside the backup. ZooKeeper would have hidden them from `backup check`, and `window` cannot
report its own loss. A report clears when its step succeeds, so a step must keep failing while the damage lasts. Two did not:
retention ran only after a compaction, and the check of snapshots only after a build. Both now follow from the state in storage.

## Which incarnation

Selection used one time of a request, so `--from OLD --to latest` ignored a successor. It now uses the whole period. A restored
copy under the source's name is harder, since only the copy has the requested time. The cluster ID in the checkpoint tells
them apart: another cluster's incarnation is a candidate from its start on. After a real disaster recovery under the same name,
this costs an `--incarnation` option. Joining the changes of consecutive incarnations was rejected, because nothing covers the
time between them.
