# Two connected metadata servers repeated their election

`ClonePartitionTest` showed this in one of seven runs on [two cores](two-cores.md#open-clonepartitiontest).

## How it showed

Two servers of three did not serve within a minute. In each round the follower connected before its leader listened, failed, and started
a new election. The leader waited 5 s for it, and then did the same.

## Cause

The earlier guess blamed the test's proxy, which accepts a connection that a real network would refuse. That is only half of it.
ZooKeeper's `Learner` tries five times, 100 ms apart, so on any network a leader has 400 ms to open its quorum port. Between the election
and that port, Tidemark's leader also asks a peer about its address. A leader that is consistently slower than its follower never gets one.

## Fix

Before it follows, a server asks the elected peer over the election port whether it is still starting to lead, and waits while it is,
for at most ZooKeeper's `initLimit`. The peer says yes only if it proposes itself in the same round. A simpler "I am electing" would
make the follower wait 5 s for a peer that has moved on to another round. A peer that does not answer, or is of an earlier release,
causes no wait.

Subclassing ZooKeeper's `Follower` to retry is not possible, because its constructor is package-private. A longer
`leaderConnectDelayDuringRetryMs` would slow every failover, and only move the limit.

## Cost

One request after each election. It adds its timeout of 1 s if the elected peer goes silent at that moment.

## Test

`VoteGateTest.followerWaitsForALeaderThatIsSlowToOpenItsQuorumPort` delays the successor's connections by 600 ms. Without the fix, no
leader served within its minute. The runs on two cores were not repeated.

The test tries again if the other follower wins. An assertion that the loser then has an older epoch failed in a full run, with equal epochs, and was removed:
ZooKeeper also prefers the longer log. Without the fix nobody is elected, so the retry cannot hide the bug.
