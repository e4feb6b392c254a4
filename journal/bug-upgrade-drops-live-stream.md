# During an upgrade from 0.4.0, a leader dropped a live task's stream

A model that followed up unconfirmed leads found this.

## How it showed

At protocol version 1, a node could not reach the metadata while a task started. It then led a group, and dropped the task's stream.
If the task was paused meanwhile, the group truncated offsets that were never uploaded, and the task stalled for good.

## Cause

A group drops a stream only for a registry version that has seen it. For a task with a recorded end, the leader raises that version,
because the registry's own can fall. At version 1 there are no such records, and every absent task was treated as having one.

## Fix

At version 1 the leader sends its registry's own version, so a stale registry ends nothing that it has not seen.

## Cost

Such a leader proposes one ineffective command every 2 s until its registry is current.

## Test

`RetentionPropagatorTest.staleRegistryOfTheFirstVersionCannotEndALaterStream`.
