# A segment of an outage landed with a retired key

A model that fixed [the use of a retired key](bug-retired-key-used-after-idle.md) listed it as a remainder.

A segment that was sealed before or during a storage outage still landed afterward, with a key that had been retired meanwhile. Each attempt to store a segment or a base snapshot file now compares its key with a
read of `keys` that is at most 45 s old; for a relayed segment the uploader does. Only refusing it would have kept it in the sender's buffer for good, so the sender ends its run, and the next one seals the records again from the cursors.
A sender of 0.5.0 would take the refusal for a success, so its segments are stored as before.

Each node of an encrypted task reads `keys` once more every 30 s, and waits for that read after an idle period. A node that can write but not read now relays. A request that storage has already received can still land late.
`SegmentRouterTest.segmentOfAnOutageIsDiscardedIfItsKeyWasRetiredMeanwhile` shows each route.
