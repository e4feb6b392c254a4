# A delayed start registered a task after its removal

A model that followed up unconfirmed leads found two ways to this.

## How it showed

1. A coordinator stalled between creating `checkpoint.json` and registering the task. The command succeeded through the other
   coordinator, and the task was later removed. The first coordinator then registered the removed incarnation, as `failed`.
2. The request of a timed-out `task start` arrived after a second start and a removal. A task ran that nobody wanted.

Either way, the next `task start` failed with "already exists".

## Cause

Registration looked only at the current tasks. A start request did not say what its command had observed.

## Fix

Registration refuses an incarnation that has a recorded end. The client also reads the registry's version first, and sends it. A start
is refused if a removal of that name has a higher intent version. `/removed-task-names/NAME` keeps that version once the record is deleted.

The first design sent the ID of the name's last ended incarnation instead. It has a hole: a stuck removal that finishes late makes an
old ID the last one again. It would also refuse a start whenever an earlier removal finishes meanwhile. A new field in `/registry` was
no option, because earlier releases refuse unknown fields.

## Cost

One more request for `task start`, and one small znode for each name that has been removed. During an upgrade, a coordinator of 0.5.0
neither checks nor records the version.

## Test

`TaskRegistryTest.delayedStartCannotUndoALaterRemoval`.
