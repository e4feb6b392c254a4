# A lagging etcd follower held the backup back without bound

Found by a model that tested the etcd adapter. A follower with a slow peer link kept the watch, and the lag reached 80 s after 90
s.

## Cause

The watch is pinned to one member, and each late event counted as progress. Its probe asked only for a revision that had already
been returned.

## Fix

Before each batch, the reader waits up to 2 s for its member to apply the requested revision, and fails otherwise. The next
reader's linearizable read selects a member that is current.

## Rejected and remaining

A check in the probe would not run, because the probe needs a second without events.

## Cost

One serializable read for each batch.

## Test

`EtcdConnectionTest.readerGivesUpAMemberThatLacksTheRequestedRevision`.
