# Metadata recovery removed the live task

Two models found this independently: one that checked recorded fault runs, and one that tested the operator's procedures.

## How it showed

A task was removed and started again under the same name. Then the only metadata server returned on an older disk, or all metadata was
rebuilt with a node that had been down during the removal. The owner wrote `removed` into the live incarnation's `checkpoint.json`.
No command had asked for that, and nothing logged it.

## Cause

Nodes register their copies of lost tasks. `recoverTask` gave the intent to remove to whichever incarnation of a name came second.

## Fix

A name conflict now changes nothing. The node keeps its copy, reads the `checkpoint.json` of both incarnations, and repeats in the
registry a removal that storage records. It then registers the other one. If storage shows neither as removed, the lost task keeps its
history and returns once the operator frees the name. The node logs that.

Three other designs were dropped:

- "The later start time wins" is wrong, because `--start-ts` can precede the start of the removed incarnation.
- Registering both breaks nodes of 0.5.0, which index their agents by name.
- Reading storage before every registration would hide a lost task from `task list` for as long as its storage is down. So the node
  registers first, and reads afterward.

## Cost

One GET on each node for each recovered task, and two every 2 s while a conflict lasts. A conflict that storage cannot decide holds the
changelog until the operator acts, or until the backlog limit ends the lost task.

## Test

`TaskRecoveryTest`. `RetentionPropagatorTest` had a test that required the removal; it now requires that both streams are kept.
