# Five metadata servers can miss an accepted epoch

**Open.** Found by the model that wrote the [vote gate](metadata-vote-gate.md#five-servers).

**How it shows.** A server accepts the epoch of a candidate, and restarts on an old disk while that candidate is unreachable. It then votes
without that epoch. This follows from the rule; no run has shown it.

**Cause.** `VoteRule` waits for three of four peers. They include a member of every quorum, but an epoch is accepted before it has a quorum.

**Left to try.** Count only answers that are given after the candidate's limit of 5 s has passed, and add elections that are not atomic to
the model.

**Test.** `VoteRuleTest.knownIssueFloorOfFiveServersMissesTheEpochOfAnUnreachableCandidate` shows the decision of the rule, without servers.
