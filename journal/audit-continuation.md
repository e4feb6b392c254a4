# Audit of continuation, copies and the backup lifecycle

A model that wrote none of the code read `restore --continue-backup`, `task update`, `backup close`, `delete`, `copy` and `changes`,
and `--as-of`, and then ran them as an operator would. It found no wrong restore of an intact backup. It found ways to lose history, and
wrong answers with exit status 0.

## Promises

| Promise | Result |
|---|---|
| A child restores to its parent's state at the restored time, plus its own writes | Held |
| The first checkpoint follows a continuing restore within 30 s | Held |
| Nothing deletes what a descendant needs | Broken twice: findings 2 and 3 |
| A command covers its whole period from one history, or fails | Broken: findings 6 to 9 |
| After `task update` succeeds, the incarnation has the new settings | Broken: finding 1 |
| A closed incarnation never publishes again | Held for a cluster, broken for a copy: finding 4 |
| A copy is restorable to its checkpoint at every moment | Held under kills, broken after a partial deletion: finding 4 |
| A copy mirrors no deletion, overwrite or lower checkpoint, and is an ordinary backup | Mirrors none; findings 5 and 10 stopped it |
| `--as-of` reads a deleted backup | Held |
| A 30-day lock retains one checkpoint version in 10 s | Held |

## Findings

Each was reproduced before its fix, and has a test.

| | Defect | Fix |
|---|---|---|
| 1 | `task update --retention 35m` timed out, `--retention 35d` succeeded, and then the first write landed. Pause and resume had a fence, and updates had none. | An update raises the intent version and always changes the ETag, even if it only confirms a value. Comparing values would miss exactly this case. |
| 2 | `keyset list` on a child showed no object for a key that its base needed, which is the documented sign to discard the key. It also omitted manifest pages and replay states. | It counts those, and the ancestors' objects. So does the check of `keyset add`. |
| 3 | If a parent's window was lost before its first compaction, retention and truncation passed the child's restored time. Only `backup delete` looked for children. | All three look. |
| 4 | A round revived a closed copy. It also published a copy that was closed between its first window and its first checkpoint, and whose files were then deleted. | A closed copy never advances, and a deleted one is refused. |
| 5 | A truncation between two rounds ended the copy for good, although it had every segment. The compaction that mends this would have met a key record from before a rotation. | The copy compacts its own segments up to the source's next log. The key record is no longer copied. |
| 6 | `--as-of` in a bucket without the child's checkpoint of that time selected the parent. `verify` exited 0 for a state 13 minutes older than requested. | The command compares the view with the current incarnations. An incarnation with only a snapshot left is also a candidate. |
| 7 | `changes` and `verify` with a `--from` in the parent's writes after the restored time silently began at the child's start. `export` at that time reads the parent. | Refused, with both incarnations named. |
| 8 | `changes --to latest-provable` printed the parent's writes twice after damage in the child. | Each incarnation is printed once. |
| 9 | `--count-by` reported 5,267 transactions for 5,917. It counted commit timestamps, which [later commits](later-commit.md) share. | The field is removed, because compacted files do not identify transactions. |
| 10 | A copy that was killed between its two writes could not be the source of another copy, which the runbook needs. A round that met another's later window ended `--follow`. | Compacted files are verified to their end, whatever the checkpoint. |

The first fix of finding 10 made the round retryable. That served two concurrent rounds, and would have retried the other case forever.

### Damage in an ancestor

This was fixed later. The copy of a child took the whole window of each ancestor, so damage there failed it even if the child did not need that
part. That is the usual state after a restore from a damaged backup.

| Option | Verdict |
|---|---|
| Always copy only what the child reads | A new copy would lack the parent's history, which is most of the retention. |
| Copy the whole window, and skip damaged objects | The parent's copy would claim times that it cannot restore. |
| **Copy the whole window; after damage, end it at the restored time; after more, also start it at the child's snapshot** | Chosen. Each attempt skips the objects that are already copied. |

The shorter window needs a checkpoint that no owner wrote, which is why the audit left it. That checkpoint is true, because the copy proves it first.
It keeps each stream's first offset, which the proof needs, and drops the last. It is not closed, so a repaired parent can still replace it.
On two local clusters, with 12 segments of the parent overwritten after the restored time, the copy of the child verified and exported the expected keys.

Damage inside a snapshot or log that the child reads in part still fails the copy, as does damage in the one log that holds the replay state.

## Runs

One machine of 32 cores, with a load average of 100 to 300 from other work. The times are therefore upper bounds.

| Run | Result |
|---|---|
| Three generations of 3 nodes on MinIO: encrypted, a key rotation, 200 to 600 writes/s with shared keys, long and abandoned transactions, compaction every 5 s, retention from 60 s. The owner or the compactor was killed 13 times. | After the deletion of both ancestors, the grandchild matched the histories at 4 of 4 times. |
| `backup copy --follow`, killed about 30 times during those runs | The kills left 7 distinct published states. All verified, and matched the histories at 28 of 28 times. |
| The continuing restore, killed 10 times at growing delays | It resumed, and its child matched as above. |
| `--as-of` at 8 times of a run with compaction, in a locked bucket, after `backup delete` | All verified, and matched at 32 of 32 times. |
| A child of the version 1 fixture, and its copy; a child with part of the ranges | Exact |
| A paused cluster that resumes after `backup close` | Its task fails, and the checkpoint stays. |
| From the child's start to its first stored checkpoint; 1 node, 2,000 regions, `file://`, one run each | 0.8 s for 3 keys, and 1.6 s for 8,017,664 keys (1.7 GB) |
| A 30-day lock for 228 s, at the default flush interval | 23 of 646 checkpoint versions had the full lock: 261,000 in 30 days. |

Every version of `window` keeps the full lock: 347 in that run, or about 8 for each compaction. At the default interval of 10 minutes
that is at most 35,000 in 30 days, by arithmetic.

About 40 bad arguments each gave a message that names the cause, except `backup close --wait 0s`, which accepted a running cluster
and is now refused. Of 93 variants of a cluster file, a `kv apply` input and a keyset, none was misread. A malformed keyset is named
without a position.

## Tests

- `SiteLossIT` ran no compactor and no copy, and simulated the restore's crash with an exception. `ContinuationIT` now loses two sites,
  kills the restore, the owner, the compactor and the copy, and compares every incarnation with the clients' histories.
- Pins, the order of a copy and deletion had no planted bug. They now have 14, and `task update` has one.
- Commit efcc5b39 narrowed `OwnerChangeIT` from the whole publication to its time. The old assertion was wrong, since an owner may record
  offsets while the checkpoint stalls. But the new one let the snapshot and the lineages change and the offsets fall. Both also took
  their baseline after the claim, so they missed a publish that came with it. The test now compares everything but the offsets with
  the deposed owner's last accepted write, and lets the offsets only grow.

## Wrong guesses

- Thinning would retire a child's first snapshot without reading the parent. An inherited base has size 0, so it never serves later times.
- A key of 4,096 bytes would overflow the timestamp prefix with which `changes` sorts.
- A kill between a copy's two writes would let its maintenance delete what the old checkpoint needs.
- Snapshots would share files, which a deletion by directory would miss. None does.
