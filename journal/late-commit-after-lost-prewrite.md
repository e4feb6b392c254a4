# A late commit hid the loss of its own prewrite

**The problem.** If two disks of a group go back by about 2 s, the group can lose a prewrite unnoticed. The commit of the primary key
[names that entry](bug-half-transaction-after-short-rollback.md), and the owner fails the task once the group's lineage shows another epoch at that index.
But a lineage drops an epoch after the history window, and an unlisted epoch counted as no conflict. A prepared transaction can stay open for any time, so its
commit could apply one half, and a published time then held that half. `DependencyTest` showed it as an expected failure.

Reading the code showed a second path without a long transaction. If the commit follows the loss by seconds and its group then cannot report for a history window,
the checkpoint may already be past the epoch that replaced the entry, and the lineage drops it.

## Options

| Option | Verdict |
|---|---|
| Take an unlisted epoch for a conflict | Fails a healthy task whenever a transaction outlives two leader changes and the window |
| A maximum transaction age | Closes it, but a prepared transaction could no longer stay open |
| Keep every epoch | At one transfer in five minutes, 105,000 epochs a year in each report of each group |
| Keep an epoch while the group has a lock from it | A lock moves with its region, and the group that lost it keeps nothing |
| Keep epochs back to the cluster's oldest open transaction | Needs a minimum over all groups, which nothing computes |
| The primary's leader asks each group whether it has the entry | That group has dropped the epoch too |
| **Check a late commit against the rejoin marker, and let the client repeat its prewrites** | Chosen |

## Design

Only a replica that rejoins a group without a leader can lose committed entries, and it writes `/leaderless-rejoin` first.

1. A commit is **late** if its prewrites in other groups are over a minute old. The primary's leader then reads the marker. If a rejoin may have
   followed those prewrites, it proposes a rollback instead. A rollback answers `COMMITTED` if an earlier copy of the commit took effect, so a retry stays safe.
2. A client whose prewrites ended over 30 s ago repeats those of the secondary keys, and names the new positions and their time. A repeated prewrite changes no lock,
   and takes a lost one again with the usual conflict check. So its commit is not late, and after a loss it commits whole.
3. A lineage keeps each epoch two minutes longer than before. A commit that is not late therefore names only epochs that every report lists until the checkpoint has passed that commit.
   The second minute is for a commit that waits between the check and its Raft entry. This changes the replicated state, so it applies to entries of protocol version 4.

The repetition may fail, for example because the locks fill their share of a node's heap. The client then sends the old positions, and step 1 decides. Aborting there
would have let another writer's load fail a prepared transaction.

### The marker comes too late while the group is down

A model that tested this design reverted two disks by 1.3 s, left them stopped, and committed 100 s after the prewrites. The commit succeeded with half of the transaction.
The repetition had timed out, and the marker was clean: a group writes it when it restarts, not when it loses the entry. The design had assumed that the two coincide.

| Option | Verdict |
|---|---|
| The client aborts if the repetition fails | Leaves clients of 0.6.0 and other programs exposed, and lets another writer's load fail a prepared transaction |
| **The primary's leader first asks each group of the prewrites for a read barrier, and then reads the marker** | Chosen. A group that has a leader has written the marker for every earlier loss. One that stays silent for 10 s causes a rollback. |

That wait is longer than a client's attempt, so the leader skips it once the primary key is unlocked. The client's next attempt then gets the outcome at once.

The same test showed a second gap. Between 30 s and a minute, a failed repetition was ignored and nothing was checked, even if the failure was a conflict with a write that had replaced the lost lock.
The client now sets `has_failed_renewal`, which makes the commit late at any age.

## Cost

By calculation:

- 9 bytes in the commit of a transaction that spans groups, and one comparison on the leader.
- Two minutes more of epochs: 0.4 epochs in each report at the reference churn. Nothing depends on the number of groups.
- A transaction that stays prepared for over 30 s sends its secondary values twice. If one of their groups is down, its commit first waits for `client.operation_timeout`.
- One synchronized read of ZooKeeper for a late commit, and one call to each of its groups. Only a client of release 0.6.0, a paused one, or one whose prewrites took a minute or could not be repeated sends such a commit.
  It is aborted with a conflict if one of its groups is down, or if any group has restarted without a leader since 30 s before its prewrites; that is the tolerated skew of ZooKeeper's clock.

## What remains

A commit within a minute of the lost prewrite still applies its half in the store. The task then fails before it publishes that time. Preventing that would put a read of
ZooKeeper into every commit.

## Tests

`LateCommitTest` has step 1, `LongTransactionTest` step 2, and `DependencyTest.commitRevealsALostPrewriteAfterTheRetentionHasPassedTheLoss` and `LineageTest` step 3.
