# A timed-out pause undid a later resume

Two models found this independently: one that checked recorded fault runs, and one that tested the checkpoint.

## How it showed

A proxy held a `task pause` until the command had timed out. `task resume` then exited 0, because the task was still running. When the
proxy released the old request, the task paused and stayed paused. The reverse order moved the checkpoint after an acknowledged pause.

## Cause

A request carries the intent version that its command observed, and is refused if the version has changed. But a command that found its
intent already set did not raise the version, so it left no trace. `task update` had always raised it for this reason.

## Fix

`RegistryState.setIntent` raises the version whenever the observed version is current. If it is not current and the intent already
matches, nothing changes. Without that exception, the retry of a request whose reply was lost would refuse itself.

## Cost

A pause of a paused task, or a resume of a running one, now writes the registry and `checkpoint.json` once. It needs an owner to be acknowledged.

## Test

`TaskRegistryTest.delayedCommandCannotUndoALaterResumeOfARunningTask`.
