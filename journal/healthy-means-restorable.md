# Healthy means restorable

## The problem

A model that tested the product against other products' bug reports deleted the only snapshot's file. No time could be
restored, yet `backup check` exited 0 and the verified time advanced. The compactor listed old objects once in each
`snapshot_interval`, which is 30 days. The same trial of an operator's jobs showed that a paused task raised no alert for two
hours, and that the lag alert fired 54 s into a storage outage, although the promise is 30 s.

## Finding a lost object

The request counts are calculated, with files of 128 MiB, a log every 10 minutes and 1,000 names in a listing page.

| Option | Requests in a pass at 40 TB | For a small task with 30 days of logs | Verdict |
|---|---|---|---|
| Run the existing structure check in each interval | 2,700 pages, and two requests for each of 5,000 logs | 8,600 | It costs a small backup more than its writes do. |
| The same, only for the latest time | 420 pages and 540 for logs | 8,600 | The small task is no better off. |
| Compare the sum of a directory's sizes with the window | 420 pages | 14 | A leftover of a retried upload can have the size of the lost file. |
| List in `backup check` itself | The same, on every run of a monitor | | An encrypted manifest needs the keyset, which a monitor lacks. Status and alerts would not see it. |
| **List, and read a manifest only if its directory's listing has changed** | 420 pages and one manifest | 15 and one manifest | Chosen |

`InventoryCheck` keeps one digest for each directory in memory, so a new compactor reads each manifest once. Nothing new is stored.

The first plan was to run the check inside verification, before the verified time advances. That needs no new step, but the
verification of a new 40 TB snapshot takes hours, and a paused task has nothing new to verify. The check therefore has its own
thread, and verification waits while the check's damage report exists. The verified time can still advance once between a loss
and the next pass.

The pass covers only the latest time, because the whole window at 400 TB is 27,000 pages. The full structure check now runs daily
instead of monthly.

The first version left segments to compaction, which proves them in each interval. A model that tested it found the exception: nothing
compacts the last segments of a lost cluster, and every time of its continued backup needs them until the first snapshot. The pass now lists
those too, and proves the restored time again when that listing changes.

## Alerts

The lag rule waited for 28 s plus the flush interval, then 15 s more, and only for the state `running`. A scrape, an evaluation
and the coordinator's sample each add up to 5 s, so the threshold is now 15 s with no waiting period, for every state that
should have a checkpoint. The longest measured lag across a fault is 9.5 s, for a lost zone. A paused task pages like any other:
it protects nothing, and an operator who pauses on purpose can silence the alert.
