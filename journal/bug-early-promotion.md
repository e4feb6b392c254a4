# An empty replica counted as caught up

**Found by** a model that tested the store, as a lead: it saw an empty learner promoted before its snapshot had arrived.

**How it showed.** In a group with fewer than 1,000 entries, a replacement removed the old voter while the new one had received nothing.
The group then had two copies of its data, although a drain promises three throughout.

**Cause.** SOFAJRaft takes an added voter for caught up once it is within 1,000 entries of the leader. One entry can hold megabytes.

**Fix.** The margin covers only entries that the leader appended after the change began, and at most 1,000 of them. SOFAJRaft reads
it again after each election timeout. A fixed margin of 0 was rejected, because a follower of a busy leader may never reach it.

**Cost.** In a busy group, a promotion can take one election timeout longer.

**Test.** `CatchUpTest.keepsTheDepartingVoterWhileTheJoiningReplicaLacksEarlierEntries`.
