# A removed node returned and voted on its discarded history

**Found by** a model that tested the store with `node remove --force`.

**How it showed.** A group continued from one lagging replica. A removed node then booted with its disk, and placement added it to the group. It
started from its snapshot of the discarded entries, acknowledged entries without storing them, and then failed in a loop, as one of two voters.

**Cause.** A node started whatever files it had for a group that it joined. Raft cannot repair them: it never truncates a snapshot, and after an
override the group can reuse terms.

**Fix.** The record of an override that may lose entries names its survivors and has a rising number. Any other node that is assigned the group sets
its files aside once, and writes the number to `override-group-ID`. That also covers a node that had been replaced earlier. It needs protocol version 3.

**Rejected.** Setting aside the files of every joining node: such a node can already be a voter, and an old table can name a long-standing one. Refusing
the removed node's disk: deleting `disk-id` bypasses that, and it misses the replaced node.

**Cost.** One small file for each such replica.

**Test.** `LossyOverrideTest`.
