# A compaction of etcd at the checkpoint's revision failed the task

Found by a model that tested the etcd adapter. After a shutdown under load and the compaction that the manual calls safe, the task
failed with "etcd has compacted revision 502", although the checkpoint was at 553.

## Cause

The sidecar resumed from the cursor on the metadata servers, which trails the checkpoint by up to a second. A paused sidecar could
likewise fail a task from a cursor that another had long advanced.

## Fix

The sidecar raises the cursor to the offset in `checkpoint.json` before it opens a stream. After the source has reported lost
history, it reads both again, and fails the task only if the cursor has not advanced.

## Cost

A task whose history is lost fails only once its storage can be read.

## Test

`SidecarRecoveryTest.continuesFromTheCheckpointAfterACompactionAtItsVersion`.
