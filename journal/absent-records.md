# Three wrong answers that came from an absent or old record

The audit of 0.5.0 left three paths open. Each took one record, or its absence, for the truth.

## A task without a key record

Release 0.4.0 wrote no `keys` object, so its absence permitted every key. A node with another valid keyset could then upload
segments that no restore can decrypt, and the checkpoint advanced over them.

| Option | Result |
|---|---|
| Copy the record into ZooKeeper | Does nothing for a task of 0.4.0, and the `keyset` commands reach only storage |
| The owner records its own primary key | The owner can be the process with the wrong keyset |
| Writers wait for the owner's record | Upgraded nodes would stall under an owner of 0.4.0 |
| Permit the keys of the base snapshot | Revives a retired key, and refuses the current one after a rotation |
| Permit the keys of the newest objects | Chosen. A restore needs those keys already. |

A writer decrypts the footers of up to 16 segments after the checkpoint, because two keysets can give one ID to different keys.
It must also decrypt the newest snapshot's manifest, or a node of 0.4.0 that had already uploaded with a foreign key would have
made that key legal. The owner stores the same result, so that a later `keyset add` extends it instead of replacing it. A task
with no object at all permits nothing until the owner records its key. A writer does all this once; the owner sends one GET in 10 s.

An encrypted task of a real 0.4.0 cluster was restarted on this code with a foreign keyset on every server. Nothing was written, and
status named the nodes and the missing key. With the right keyset back, the owner recorded the key and the export had every write.

## A command in a copy of the storage

An owner whose URL led to a copy wrote a removal there and deleted the registration. In a test on a cluster, the original stayed
`paused` for good. A running task reveals such an owner, because its uploads are missing, but nodes upload nothing for a paused
or removed one. The first version of that test passed without the fix: its copy lacked the log, so the owner resigned.

| Option | Result |
|---|---|
| Compare the copy with the hold in ZooKeeper | Misses a copy of a paused task, and blocks the removal of a task whose storage was reverted |
| Record each claim in ZooKeeper | Misses a copy made during the last term |
| Ask the other coordinators | Two coordinators tie |
| Ask the nodes what they read | Chosen. The location of most nodes is the original by definition. |

Up to nine nodes read `checkpoint.json`. Most of those that can read it must find the command, before it is acknowledged and
before the registration is deleted. An owner that they contradict gives way to a standby that they confirm. The costs are up to
3 s for each check while a sampled node hangs, and that no command is acknowledged while no node reaches storage. Its intent is
still recorded, so a removal ends the task's holds at once. Nodes of 0.4.0 cannot answer, so the check starts with protocol version 2.

By reading, what such an owner publishes in the copy is true there, because it finds every object through the same handle. Once the
copy's objects end, its checkpoint stays at or below the original's, so the holds that it raises are safe too.

## A group ID that the table has forgotten

With the last group removed from the table, placement created another group with its ID at once. On other nodes, that group could
have confirmed the deletion of the first one's replicas.

| Option | Result |
|---|---|
| Ask all nodes, and wait unless at most one is silent | Exact, but two dead nodes of 300 would stop the cluster from growing |
| Take IDs from the clock | A burst of new groups runs ahead of it |
| Start a block of 100,000 IDs at each override | Needs no node, but misses a single server's old disk, and a rebuild resets the block |
| That block, and the highest ID on the nodes that answer | Chosen |

An ID can still be reused if no replica of the lost group answers and no override has started a new block. `metadata rebuild`
now also adds lost groups to a table that is not empty; before, nothing could.
