# A leader change during a snapshot load left the follower stuck

**Found by** a model that tested the store with process faults.

**How it showed.** The leader was stopped while a follower loaded its snapshot. The follower then rejected 23,611 appends in two minutes, and the
group committed nothing until the third node returned.

**Cause.** The new leader learned the follower's last index before the load ended. Afterward each probe was below the follower's snapshot, where
SOFAJRaft finds no term and rejects. Its leader reacts to a rejection only by lowering the index.

**Fix.** The follower drops the part of an append that its snapshot covers, and accepts the rest. A snapshot holds only committed entries, so they match.
The leader's side could not be fixed, because no response makes SOFAJRaft raise the index.

An append from index 1 was at first left unchanged, and an audit suspected another hang. A test showed none: the empty log stored the entries below its
snapshot, and caught up. By reading, a repetition of that append could have failed the replica, so it is now shortened too.

**Cost.** One comparison for each append.

**Tests.** `CatchUpTest.followerCatchesUpAfterALeaderChangeDuringItsSnapshotLoad` and `emptyFollowerCatchesUpAfterALeaderChangeDuringItsSnapshotLoad`.
