# Five metadata servers could miss an accepted epoch

Found by the model that wrote the [vote gate](metadata-vote-gate.md#five-servers).

**How it showed.** A server accepts the epoch of a candidate, and restarts on an old disk while that candidate is unreachable. It then votes
without that epoch. If a third server accepts the epoch afterward, the candidate has a quorum that includes the forgotten promise, and can
discard writes that another leader has committed meanwhile. This follows from the rule; no run has shown it.

**Cause.** `VoteRule` waited for three of four peers. They include a member of every quorum, but an epoch is accepted before it has a quorum.

**Fix.** A candidate gives up after ZooKeeper's `initLimit` of 5 s. Three answers now count only in a poll that begins later than that after the
server's start. The candidate has then either given up, or has a quorum, of which one member answers. Four answers count at once.

**Rejected.**

- Adding one to the floor's epoch. A candidate raises its own epoch at each failed attempt, so no bound exists.
- Epochs that are unique to each server. They prevent two leaders with one epoch, but not a forgotten promise.
- A second round in which the candidate confirms each acknowledgement. It needs no clock, but it must tell the runs of a follower apart inside
  ZooKeeper's leader, and a server of 0.5.0 cannot answer it.

**Cost.** With five servers and one dead, a crashed server that finds no leader votes 5 s later. The argument assumes that the candidate's
monotonic clock does not stop. The model of the gate still has atomic elections.

**Test.** `VoteRuleTest.fiveServersNeedEveryPeerWhileACandidateMayCountALostAcknowledgement`, and the wait in
`VoteGateTest.fiveServersRecoverFromCrashesWithOneDeadAndFromARestartWithTwoDead`.
