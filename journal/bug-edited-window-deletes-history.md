# An edit of `window` made maintenance delete an encrypted backup's history

A model that read the code for trusted cleartext fields found it, after the [retention](bug-cleartext-retention.md) had been sealed. Someone without a key raised `earliest_ts` and
dropped the older snapshots and logs from `window`. Maintenance, which may delete, then removed them, whatever the retention.

## Cause
Before a deletion, `ReplacementCheck` reads what serves the same times. It exempts the times before the window's first snapshot, and only the window said where that is.

## Fix
Whoever gives up times now also stores that time in the window, encrypted: retention, `backup truncate`, `backup repair`, and the first round of a copy.
No snapshot or log is deleted while storage holds a dropped one from before a first snapshot that is later than the sealed time. `backup repair` then finds the window
`unauthenticated` and regains those times, and `backup truncate` confirms their expiry if the retention permits it.

- **A writer seals what it has decided, not the stored `earliest_ts`.** Otherwise the next retention step would authenticate the edit.
- **An absent seal permits nothing,** so removing it gains nothing. A backup of 0.5.0 is affected only while a retired directory still exists. The next retention step seals its expiry.
- **Reading `ReplacementCheck` showed two more edits.** It finds no gap after the last log, so a window could retire that log. An entry that overlaps another one covered a gap and was never read. Both are refused.
- **`backup truncate --yes` without the keyset** ignored the sealed retention, raised the earliest time and only then failed. It now changes nothing.

## Rejected

| Option | Why not |
|---|---|
| Authenticate the whole window | Release 0.5.0, `backup close` and `backup delete` write it without a keyset. Accepting their windows would accept any edit. |
| Check the retention again at each deletion | A truncation without a retention, and a retention that was extended after an expiry, would never free their objects. |

## Cost and limits
The window has one more field, which release 0.5.0 keeps. Until the first expiry, each deletion of a directory lists the directories once more.
What release 0.5.0 has truncated and not yet deleted is reported as damage until `backup truncate` is repeated.

An edit can still hide times from readers, shorten a grace period, or release a child's pin, so that an operator's `backup delete` or `truncate` of the parent is not refused.
False logs can make a stalled task expire by the compactor's clock, instead of counting from its last log. An earlier sealed time can be put back, also that of a copy's source, but it gives up only what a key holder once gave up.

**Test.** `EditedWindowTest`. [A tag over the whole window](authenticated-window.md) has replaced this seal.
