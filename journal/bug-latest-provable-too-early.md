# `latest-provable` selected a time that was too early

A model that tested the restore tools found three ways in which `--to latest-provable` exited 0 without payments that intact objects proved:

- One byte of a compacted log changed while its segments still existed. The result had 20 of 60 payments.
- A truncation had retired the base snapshot, and the remaining snapshot was damaged. The result was the state at the task's start, a truncated time.
- Nothing was damaged, but compaction deleted segments while the search ran. The result had 0 of 40 payments.

The same model found that any read of an intact backup exited 3 after three truncations during it.

## Cause

The search read `window` once and knew two views: that window, and the base snapshot with all segments since the start. The second view is
useless once any segment has been deleted, which is after 70 minutes by default. The tests had deleted all compacted segments or none.
A missing object was always taken for damage, and `readWithCurrentWindow` gave up after three reads although it had just seen the window change.

## Fix

`FooterSearch` continues from the replay state of the last intact log, and then tries a window rebuilt from all manifests. It keeps the stored
`earliest_ts`. A failure counts as damage only if no window of the task has changed, or if it repeats. Every other read follows the same rule.

A limit for each view would read the data once for each view that needs the same damaged segment. `BlockDamage` therefore records the damaged
snapshot, log or segment time, and derives each view's limit. The first version of it broke `backup changes`, which also needs the logs before
the newest snapshot: it selected the same time again and failed. Such a failure now excludes the later snapshots.

Another model then found that a continued backup restored nothing if its parent needed any fallback, because the parent was always opened with its stored window.
The search now recurses into each ancestor, and the child's view carries the view of its parent that proves exactly the restored time.

## Cost and tests

A search that ends before the checkpoint reads every manifest if retired directories exist. If a window changes during a read that finds real
damage, the data is read once more. `LatestProvableTest` has a case for each trigger.
