# An etcd task that started in the past lacked up to 5 s of writes

Found by a model that tested the etcd adapter. With `--start-ts` 15 s in the past, a wall time in that period lacked a revision
that had been acknowledged 5 s earlier.

## Cause

Without a live task, only the owner's retention job advanced the timeline, every 5 s.

## Fix

The active sidecar advances it twice a second, with or without a task.

## Cost

A sidecar without tasks reads etcd and writes the metadata twice a second.

## Test

`SidecarRecoveryTest.sidecarMapsRevisionsWithoutATask`.
