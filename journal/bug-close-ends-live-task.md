# `backup close` ended a paused or stalled task of a live cluster

Release 0.5.0 documented it as a limit, and a model that reviewed the journal and the manual listed it as a bug. The command exited 0, and the incarnation could never publish again.
Its only evidence of a live cluster was a change of `checkpoint.json`, which a paused or stalled task does not write.

## Fix

With `--yes`, the command creates the object `probe-liveness`. The owner looks for it every 3 s for each live task that has not published meanwhile, and deletes it. The command
refuses if the object disappears within `--wait`. The sample policies already allow both steps.

Two other ideas were rejected. Refusing every paused task misses stalled ones, and needs a new option for a lost cluster. A heartbeat object gains a version every few seconds for
as long as a task is paused, and Object Lock keeps all of them.

That left a cluster without a coordinator, or one that cannot reach the bucket. The command now also looks for two other signs:

- **A new object in the log.** Nodes upload without a coordinator, an idle task every 2 s. This also covers a coordinator of release 0.5.0.
- **The cluster itself,** if `--cluster` or `TIDEMARK_CLUSTER` names it. The command refuses if the registry has the incarnation as a live task at that
  URL, and a node answers. Metadata servers alone do not count, because they may be at a site that has survived. It does not take addresses from the bucket, since
  whoever can write there would then choose where the command connects.

## What cannot be fixed

Take two runs that are equal until a time T. In one, the site is destroyed at T. In the other, it is cut off from the bucket and from the command, and returns after the
command has ended. The command receives the same answers in both. It must succeed in the first, and its success promises that the incarnation never publishes again,
even if the cluster returns. So it ends the task in the second too. Every published time stays restorable.

A paused task without a coordinator is such a case for a command that has no configuration. Nodes could answer the probe, but each would poll for it, and none may delete it.

## Cost and tests

A paused or stalled task costs one GET every 3 s. Nodes that survive a site's loss and still upload must be stopped, or lose their access, before the command succeeds.

The first version failed for credentials that may not delete, because it removed an unanswered probe. A model that tested the change found that, and `LivenessProbeTest` shows it.

`BackupCloseIT` closes a paused task, a stalled one, and then one of a cluster that is gone. `BackupCloseWithoutCoordinatorIT` has both other signs, and the expected failure for a paused task.
`StorageFaultLimitsIT.knownIssueCloseEndsTheTaskOfAClusterThatIsCutOff` has that for a cluster that still commits.
