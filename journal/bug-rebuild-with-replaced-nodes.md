# `metadata rebuild` hung or refused after placement had replaced nodes

**Found by** a model that tested the operator's tools.

**How it showed.** After two replacements in one group, the rebuild refused five holders, and did not say which were outdated. After one replacement
and one lost disk, it never ended: the group waited for the empty member, which the table omitted.

**Cause.** The rebuild counted disks. It added the logged members only below three holders, and refused more than four because former members could elect a leader.

**Fix.** For every group without a leader, it adds each node that a majority of the replicas waits for. A replica whose table lists more than four nodes
polls all of them, so the newest log decides. A leader with three voters promotes no learner, so a former
member cannot become a voter before the rebuild drops it.

**Rejected.** Adding the members of every log, which brings back nodes that only an outdated log names. Reading stopped replicas' logs for the inventory, which would repeat the gate's rule.

**Undone at first.** The first fix also accepted any number of holders. A model that retested it started two force-removed nodes for the rebuild. Their discarded
log had the higher term and won: 50 of 50 later writes were lost, the real replicas were deleted, and the command exited 0. The refusal had been the only
guard against that slip, and it missed one removed node among four holders. It came back until the rebuild could
[tell a discarded log from an outdated one](bug-rebuild-prefers-discarded-log.md).

**Open.** More than four holders are still refused if none of them has run the group under protocol version 3.

**Tests.** `MetadataRebuildTest`, `RebuiltLayoutTest`, `RejoinGateTest.formerMembersWaitForEveryNodeOfARebuiltTable`.
