# The checkpoint's mirror stays, but only where storage ignores a condition

## The problem
Release 0.6.0 wrote a [mirror](bug-late-write-creates-deleted-checkpoint.md) of the checkpoint on all S3 storage, and trusted it. A model that tested it found three faults:

- Storage refused only the mirror's PUTs, and `checkpoint.json` went on advancing. After the loss of that object, `backup repair` exited 0, and the checkpoint fell by 42 s and 99 payments that the log had.
- The mirror never received a removal. After the loss of `checkpoint.json` and the final copy, the repair made a removed task run.
- A damaged `checkpoint.json` beside two intact copies could not be repaired.

The mirror also cost a second PUT and a GET for each publish on storage that does not need it. And a MinIO with several servers and no versioning could lose `window` and `keys`, which have no mirror.

## Could versioning replace the mirror?
The plan was to require versioning and delete the mirror. Two builds of 0.6.0, one of which creates no mirror, ran both known faults on a versioned MinIO RELEASE.2025-01-20.

| Fault | With the mirror | Without it |
|---|---|---|
| Four servers; one drive's rename takes 7 s | Nothing lost, 2 of 2 runs | The same |
| Four servers; the owner is killed five times while renames take 500 ms | Nothing lost, 2 of 2 | The same |
| `checkpoint.json` is deleted, and a deposed owner's PUT then arrives | The object fell by 3.2 to 3.5 s. `backup describe` was unchanged, and `export` of the earlier checkpoint exited 0, 3 of 3. | `backup describe` fell by 3.3 to 3.8 s, and that `export` exited 1, 3 of 3. |
| The same after `task remove` | Commands were unchanged, 1 of 1 | The same, because of the final copy |

Versioning ends the loss by a killed writer. But this MinIO treats a delete marker as a missing key, and ignores `If-Match` there too. Commands do worse without the mirror, so it stays on such storage.

## The design
**Refuse storage that can lose an overwritten object.** A new task, copy or continued restore needs storage that enforces `If-Match` on a missing key, or versioning, or the operator's statement that it has one server.
The probe reads versioning from its own object's version ID, which needs no permission and also shows a suspended bucket. A running task continues, with an alert.

The statement is a bucket tag:

| Option | Why not |
|---|---|
| An option of each command | Four commands need it, the registry must store it for the alert, and every script for `cluster up` would break. |
| An environment variable | It outlives a change of `AWS_ENDPOINT_URL` in the same shell. Bound to one endpoint, it fails behind a proxy. Coordinators need a restart. |
| An object in the bucket | A copy of the bucket takes it to other storage. |

The first version read only the tag of the task's bucket. That would have refused a second bucket on the MinIO of `cluster up`, which existing scripts create, so the tag of the bucket `tidemark` counts for its server.

**The owner decides about the mirror, by one probe in each term.** Where storage enforces the condition, a publish is one request instead of three. An existing mirror is emptied there, because no policy permits its deletion,
and because the repair of 0.6.0 would trust it for ever. That waits for protocol version 4, since an owner of 0.6.0 would write it again. The probe adds a PUT to each claim, and on MinIO a deletion.

**No new revision until the mirror has the last one.** A failing mirror now stalls the checkpoint. Such a mirror has the field `synchronous_mirror`, and only from it does an owner restore a lost object.
The field needs no protocol version: an owner of 0.6.0 drops it with its claim, and publishes nothing until the mirror has that claim.

**The repair takes the later of the mirror and the log, and only the cluster can keep a task running.** The first idea was to write each removal to the mirror, and trust its state. But then a failing mirror blocks `task remove`,
and the mirrors of 0.6.0 still have no removal. The registry records a removal before storage does, so the repair asks it. Without that answer the result is removed. A removal is still written to the mirror, without waiting for it,
because the registry does not know of a `backup close`.

## Results
With the mirror's PUTs refused during 100 payments, the checkpoint stalled, and the repair then raised it by 33 s to all 100; after a removal, by 25 s. Beside a stale mirror that 0.6.0 had written, with `checkpoint.json` and the final copy lost,
the repair of 0.6.0 made the removed task run, below its last checkpoint. The new one kept it removed, with all 100 payments. Each is one run. The effect on the lag was not measured.

## Costs and limits
- A repair that names no cluster now ends a live task that 0.6.0 would have kept. The dry run says so.
- A repair beside a running mirror reads every footer of the log, and needs the keyset. It can give a removed task a later time than its last publish; that time is proven.
- If `checkpoint.json` is lost while its owner is of 0.6.0, the next owner stalls until a repair.
- A reader sees a version before the mirror has it. If the object is lost just then, an owner restores the previous version, and the checkpoint is one publish lower until the next one. Writing the mirror first only moves that gap to a loss of the mirror.
- A program that reads only `checkpoint.json` still sees a delayed write after a deletion, until the next publish or a repair.

## Stored instead of inferred
A rebuilt checkpoint was recognized by the cluster ID `unknown`, in two classes, so a cluster with that name had the checks of its copies relaxed. It now has the field `rebuilt`.
A close was recognized by an audit entry. It is now in `ended_by`, in three objects, and only a repair beside an old mirror reads the audit log. Release 0.6.0 ignores all three new fields, so the format version is unchanged.

The tests are `MirrorRepairTest`, `CheckpointMirrorTest`, `CheckpointWriterTest`, `CheckpointLossIT` and `UnprotectedStorageIT`.

## Three errors in the repair
A model that read the repair suspected all three, and a test reproduced each.

**It dropped the clock steps of a backup of etcd.** Only the checkpoint records them, so a wall time that had been refused resolved again, to a state that lacked writes. The log cannot show a step.
The repair now records one step over every time that it cannot know: those after a synchronous mirror, and otherwise all, because a step can begin long before it is recorded.
Deciding in the reader from `rebuilt` would have missed a stale mirror, and readers of 0.6.0 already obey a stored step. The cost is that such a backup restores only to `latest` or a decimal timestamp.
A checkpoint that an earlier release rebuilt stays as it is. A backup of the bundled store has no steps, and gets none.

**It raised the time, but kept the mirror's offsets.** The next owner searches only the log after the checkpoint for offsets that are not recorded, so it cannot fill the hole, which would explain one observed stall.
The repair now extends each stream through the stored segments and compacted logs up to the first hole, as an owner does. It does not after a fork, which ends the task.

**Its removal did not reach the mirror.** After a second loss, of `checkpoint.json` and the final copy, an owner restored the running task from the mirror. The repair now writes the mirror as every other removal does.
