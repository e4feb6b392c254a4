# A learner's log kept restarted voters from electing a leader

**Found by** a model that read the rejoin rule. A test confirmed it.

**How it showed.** A leader sent an entry to a learner, and the group crashed before any voter had stored it. After the restart no leader was
elected, and no replica named a node that it was waiting for.

**Cause.** A restarted voter voted only for a log as new as the newest reported one. That was the learner's, and a learner cannot campaign.

**Fix.** The gate requires the newest log of a voter. Every committed entry is on a majority of the voters, so with one lost disk that log has it.
The learner's log is still required if a voter shows a loss, if a recorded entry is in no voter's log, if there is only one voter, or after an override.
There the learner may have the last copy of a commit, and stopping it accepts that loss.

**Cost.** None.

**Tests.** `DeadMemberTest.votersElectALeaderAlthoughALearnerHasTheNewestLog`, and `RejoinGateTest.requiresTheLogOfALearnerOnlyForAnEntryThatWasRecorded`.
