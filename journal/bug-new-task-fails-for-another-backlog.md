# A new task failed for another task's backlog

A model that tested the checkpoint found this.

## How it showed

A paused task's backlog was near `store.max_backlog_bytes`, and the operator started a replacement. When the limit was crossed, both
tasks failed, although a tenth of the changelog was newer than the replacement.

## Cause

Every stream opened at the truncation point, which the paused task held. The limit charges a task for everything after its cursor.

## Fix

A stream opens where a truncation to the task's start time would end. The same search serves both, so the stream is in a state that a
truncation could already produce. This changes how a Raft command applies, so it needs `OpenStream.starts_at_floor` and protocol version 3.

Charging the task only for newer records would have needed no new version. But its cursor would still have held the old backlog after
the other task failed, so the disk space would not have returned. The disk reserve's check reads the same cursor, and is fixed with it.

## Cost

One binary search when a stream opens. Streams that opened before the upgrade was complete keep their offsets.

## Test

`ChangelogTest.streamSkipsOnlyThePrefixAtOrBelowItsFloor`. The simulation opens its streams this way too.
