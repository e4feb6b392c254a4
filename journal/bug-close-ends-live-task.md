# `backup close` ended a paused or stalled task of a live cluster

Release 0.5.0 documented it as a limit, and a model that reviewed the journal and the manual listed it as a bug. The command exited 0, and the incarnation could never publish again.
Its only evidence of a live cluster was a change of `checkpoint.json`, which a paused or stalled task does not write.

## Fix

With `--yes`, the command creates the object `probe-liveness`. The owner looks for it every 3 s for each live task that has not published meanwhile, and deletes it. The command
refuses if the object disappears within `--wait`. The sample policies already allow both steps.

Two other ideas were rejected. Refusing every paused task misses stalled ones, and needs a new option for a lost cluster. A heartbeat object gains a version every few seconds for
as long as a task is paused, and Object Lock keeps all of them.

## Cost and limits

A paused or stalled task costs one GET every 3 s. A cluster that has no coordinator, or cannot reach the storage, leaves no trace there, so no command that has only the storage can tell it
from a lost one. A coordinator of release 0.5.0, or one that may not delete probes, does not answer either.

The first version failed for credentials that may not delete, because it removed an unanswered probe. A model that tested the change found that, and `LivenessProbeTest` shows it.

`BackupCloseIT` closes a paused task, a stalled one, and then one without a coordinator.
