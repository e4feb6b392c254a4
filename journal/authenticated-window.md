# The whole window of an encrypted backup is authenticated

Release 0.6.0 sealed two single values: the time up to which history may be deleted, and the retention. A model that tested those seals, with edits that use no key, broke them in seven ways:

| Edit | Result with 0.6.0 |
|---|---|
| Drop the first snapshot from the source's window, between a killed first `backup copy` and the next | The copy sealed the edited time and deleted its base snapshot |
| Move the seal of a copy into its source (two variants) | `backup compact` deleted the source's history inside a retention of 30 days |
| Raise `earliest_ts` | Times were hidden, and `verify`, `check` and `repair` exited 0 |
| Set `is_deleted` | A live task was unreadable, and `repair` refused it |
| Set `is_deleted` in a child | `backup delete` removed the parent of a live child |
| Append false logs | The compactor expired a paused task |

Each sealed value was computed from unsealed ones, and its associated data was the incarnation, which a source and its copies share.
The [earlier fix](bug-edited-window-deletes-history.md) had rejected a tag over everything because 0.5.0 writes windows without one.

## Options

| Option | Why not |
|---|---|
| Seal more fields | Each of the last three fixes did that, and the next edit used another field |
| Delete the seals and promise only that a time never restores to another state | The smallest, but an edit would again direct the deletes of a key holder |
| Encrypt the window | `backup list` and `backup check` work without a keyset, and servers of 0.6.0 read the window during an upgrade |
| Bind the tag to an ID in the bucket | The ID moves with the window |
| Bind it to the endpoint or profile | Processes spell those differently |
| **One tag over the message, the URL and the object's name** | Chosen |

## A removed tag must gain nothing

Anyone can remove a tag, and the result is a window of 0.6.0. A marker "this backup is upgraded" does not help: it is in the same bucket, and commands have no registry.
So there is one state, *unauthenticated*, for an old, moved or edited window, and one rule: nothing that it gives up is given up. The upgrade is then safe to do unaided, as often as anyone
forces it, and needs no protocol version. The old `sealed_expired_ts` is ignored, because trusting it would keep the moved seal alive for good.

**The first plan was the rebuild of `backup repair`, which ignores the stored window.** Reading it for this use showed four problems:

- A lost first snapshot would silently shorten the window, so `backup verify` of a moved or old backup would exit 0 on damage.
- Each reader, and each node of a restore, would send three or more requests for each of the 5,000 logs of 35 days.
- It would name a pruned snapshot or a duplicate log that a compactor of 0.6.0 is deleting at that moment.
- It forgets which segments are in their grace period, and the collector lists only the last 30 minutes before a retirement.

`UnauthenticatedWindow` therefore takes the stored entries as hints, and adds what two listings of directories show beyond them. A false hint fails the read that meets it. Before a window
is tagged, every manifest is decrypted once; an unreadable one is damage, for an operator. The listing ignores the checkpoint's `start_ts`, because raising it for a moment would hide the first snapshots.

## Two releases at once

The tag is a footer field that 0.6.0 ignores and drops. If every new compactor tagged what it read, each write of an elected old one would be followed by a rebuild, which restarts the grace periods:
nothing would ever be deleted. So only the elected compactor tags, and the others build no snapshot while the window has no tag. Waiting for protocol version 4 instead would stop compaction for as long as an upgrade takes.

A run with real builds of both releases had two compactors, a retention of 20 s and a snapshot every 8 s. It elected the old, the new and again the old release, and then upgraded everything.
In each of the five states, both releases' `backup verify` and `backup check` exited 0, an export was exact, and the window spanned 21 to 26 s with four or five snapshots. The new compactor rebuilt the window nine times.

A rebuild can name a directory that a collector has already decided to delete. The collector therefore reads the window again between its check of the replacements, which can take hours, and its deletes.

A model that tested this found three errors in it:

- **The collector of 0.6.0 does not read the window again.** A continued restore pinned a regained time while that collector was still reading the replacement, and the child lost its base.
  The rebuild now records `min_pin_ts`, below which no new pin is accepted. Refusing only while the window is untagged would not do, because any command can tag it first.
  The first version of this fix passed its unit test and failed with real processes: it accepted a pin that the window already had, and the rebuild derives that pin from the new child's checkpoint.
- **A hint that the rebuild dropped still counted as naming its directory,** which was then neither used nor searched. An entry now counts only if its kind and times are those of its directory's name.
- **The killed first round of a copy leaves a snapshot that no window ever named.** The rebuild reported it as damage, or named it with a gap. An earlier snapshot now counts only if log directories lead from it to the first one.

## Pins

A pin has to survive an edit of the parent's window, the child's window and the child's checkpoint together. The child's base manifest is encrypted, names the parent, and is deleted
only when the child no longer needs it. While it exists, only a tagged `is_deleted` of the child ends the pin. A child that never published has no manifest, so its stored pin ends only when a key holder closes or deletes it.

## The retention

A copy and a child still inherit it, from the window. Leaving that field to the compactor would give a task no authenticated retention for its first 30 s, and delay `task update` before a
`backup truncate`. The coordinator therefore writes the first window, and the field at an update. That gives its role no new power, because it could already shorten the retention.
Putting the value into the base manifest was rejected: removing the tag would then bring back the first retention, and give a copy that of its source.
For the same reason only a *new* copy inherits.

## Cost and limits

- A rebuild undoes a truncation whose objects still exist, and restarts the grace periods. Whoever can remove the tag can thus delay deletions.
- A moved backup has no authenticated retention, so its child keeps everything and warns.
- An older tagged window can be put back. It gives up only what a key holder once gave up, but has the retention of that time. So has the value that 0.6.0 left in `keys`.
  A source's old window proves no recent checkpoint once its segments are compacted, but a copy's is extended again by the next round, unless that passes `--retention`.
- Two locations with one URL can exchange their windows. A new encrypted copy at its source's URL is refused; an existing one continues.
- An untagged window that names a damaged manifest stops maintenance until `backup repair`, which leaves a gap in place of that log.
- Between a child's creation and its first manifest, removing the parent's tag and pin and editing the child's checkpoint hides that child.
- A retired key still makes a valid tag while the keyset has it. Refusing it would gain nothing yet: only `keys` records the retirement, and the same writer can replace that object. It would also
  untag each ended incarnation that has only retired keys. Removing the key from the keyset does end it, and loses nothing once no object needs the key. `ChildRetentionTest` has expected failures for this and for the older window.

**Tests.** `EditedWindowTest`, `EditedChildTest`, `EditedRetentionTest`, `ChildRetentionTest` and `WindowUpgradeTest`.
