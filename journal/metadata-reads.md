# What every node reads from ZooKeeper

**The problem.** Three costs grew with the square of the cluster, by a probe of 3,000 synthetic records against one server. Every node downloaded all of `/groups` after each change
and every 30 s. Every process read each member with a request of its own, at its start. And a planning step of placement searched all nodes for each group, which took 555 ms.

## The group table

| Option | Verdict |
|---|---|
| One znode for each group | Also lifts the limit of 900,000 bytes. But the table's rebuild and the allocation of IDs rely on one compare-and-set, and both layouts would have to be written during a rolling upgrade. |
| A byte-level splice beside the document | A new group changes the first and the last field, so the splice is the whole table. |
| **The last changed groups in a second znode, written in the same transaction** | Chosen |

The table stays the only authority, so there is no migration and no protocol version. A reader compares the table's zxid and modification time with its own copy's, and applies the patches
from there. If they do not start at its copy, it downloads the table. That covers a write by release 0.6.0, a reader that was away, and ZooKeeper on an old disk. The writer stores a patch only
after checking that it gives the new table.

## The members

A node still needs every member: for its upload group, and for the median of the backlog limits. ZooKeeper's multi-read now fetches 128 records with one request, and changes that arrive
during a read share the next one. The same goes for `/runs`, which every server reads at its start.

## Measurements

One ZooKeeper server with 3,000 groups and 3,000 members, and 30 sessions. Three alternating runs on a shared machine.

| Figure | Before | After |
|---|---|---|
| The server's CPU time to fill one session's cache of the members | 224, 186, 185 ms | 12, 12, 15 ms |
| Bytes that the server writes for one change of the table, of which about 420 KB are its own log | 12,990 KB | 492 to 493 KB |

So a change costs each node about 2.5 KB instead of 420 KB. The planner now computes the lowest replica count once; that was not timed.

## What remains

- Each node still downloads the table and the members once, and the members again [after each reconnection](thousand-nodes.md): by calculation 40 CPU-seconds of ZooKeeper at 3,000 nodes.
  Each registration still notifies every node. Ending that needs the owner to assign the upload groups.
- The table holds about 6,700 groups, and its writer sends all of it.
