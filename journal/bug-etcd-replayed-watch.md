# A short pause of an etcd follower failed the task

Found by a model that tested the connectors. The member that the sidecar watched paused for 5 s under load, and the task failed with "etcd's watch
sent revision 3494 after revision 3855". etcd had lost nothing.

**Cause.** The member caught up from a Raft snapshot, and then continued its watches from an old revision. If that was compacted, it reported a compaction
instead. The reader took either answer of the watch for lost history.

**Fix.** After an unexpected revision or a reported compaction, the reader reads at its last revision. Only if that read fails as compacted is history lost.
Otherwise the next reader opens a new watch.

**Cost.** One read, and the batch is read again.

**Test.** `ReplayedWatchTest`.
