# A writer used a retired key after an idle period

A model that tested the guards retired a key while the task was paused, and resumed it 70 s later. A node with the old keyset file wrote one more segment with that key.

`WriteKeySelector` trusted its copy of `keys` at any age, and refreshed it in the background only after a use. It now reads the record before the write
if no read has started for 45 s. A busy writer still never waits; an idle one pays one GET. If that read fails, the writer keeps the keys that it knows, as before,
because a node without access to storage can still upload through a relay. `KeyRecordTest.idleWriterRefusesAKeyThatWasRetiredMeanwhile` shows it.

Such a node then used a retired key for as long as it was cut off. Its uploader now reads `keys` every 30 s, and returns the retired IDs with each relayed segment. The node stops sealing with such a key,
and its leaderships move. `SegmentRouterTest.nodeThatCannotReachStorageLearnsOfARetiredKeyFromItsUploader` shows it.

Refusing to write with an old record would have stopped every encrypted task on a node that relays. A segment that waits for storage is [checked again](bug-retired-key-after-outage.md).
