# A time within a MongoDB drop restored an empty or partial collection

**Symptom.** The manual listed it as a limit: in the last milliseconds of a drop, a collection that `moveCollection` had placed was restored empty, not absent.
That state never existed, so it was a wrong answer.

**Cause.** A drop deletes the entry in `config.collections`, then drops the collection on the other shards, and last on the primary shard.
The restore takes a collection of the primary shard that has no entry for a whole, untracked one. In that interval it is only a part, or an empty placeholder.
The backup kept the deleted entry as a marker, but the marker could not tell a placeholder from a collection that `untrackUnshardedCollection` had released.

**The test found more.** `DdlHistoryIT` runs a command on a real cluster and resolves the state at each of its 29 to 56 commit times, from the log and from a base snapshot of that time.
A snapshot has no marker, because the server has deleted the entry. The counts are commit times with a wrong state, for a collection of three documents:

| Collection, command | From the log | From a base snapshot | Restored |
|---|---|---|---|
| Moved, `drop` | 5 of 38 | 13 | Empty |
| Moved, `dropDatabase` | 6 of 48 | 13 | Empty |
| Sharded, `drop` | 0 of 45 | 14 | One of the three documents |
| Sharded, `dropDatabase` | 0 of 55 | 14 | One of the three documents |

**Options.**

| Option | Why not |
|---|---|
| Refuse an empty collection with a marker | An empty collection that was untracked would be refused for ever. |
| Keep deleted chunks as markers, to find the last owner | They grow with every migration, and a base snapshot has none. |
| Read `config.placementHistory` | It can be reset, and says nothing about a rename. |
| **Capture `config.system.sharding_ddl_coordinators`** | Chosen |

The primary shard has a document there for as long as a DDL command runs, and the command saves the collection's entry in it before it changes the routing table.
It is ordinary replicated state, so a snapshot has it too. A collection without an entry is now absent if a drop has saved its UUID, and refused if another command has saved an entry for its name.
All twelve combinations that were tried then gave the state before, the state after, or a refusal, and no drop is refused any more. The test keeps seven of them.
The document's fields are internal to MongoDB, so run that test for each new release.

**A wrong guess.** `moveCollection` took 33 s, which looked like load. The server waits 30 s before it first asks for the remaining time, unless `reshardingDelayBeforeRemainingOperationTimeQueryMillis` is 0.

**Automatic indexes.** `shardCollection` adds the index of a hashed shard key, and its option to skip that is behind a feature flag. The restore now drops that index again if the source lacked it.
A model that tested the restore found two more indexes of that kind. The automatic index of a time series made the restore fail if the source had hidden or renamed it, so the restore drops it and builds the source's.
And the routing table calls a shard key unique even after its unique index has been dropped, so `shardCollection` added that index and the target refused the source's duplicates. The restore now asks for uniqueness only if the index exists.
