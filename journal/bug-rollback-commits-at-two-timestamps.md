# A rollback committed at two timestamps after two disks went back

**Found by** a model that tested the core, in 2 of 10 tries. Eight controls passed.

**How it showed.** A rollback of two groups exited 0. Two disks of the group that had not decided the commit then went back by 1.1 to 1.4 s, so that it
kept its prepare and lost its commit step. The task stalled, and `rollback --abort` finished that group. The task then went on, and an export at
the printed commit time had 4 of the 6 keys rolled back.

**Cause.** A group forgets a rollback when it finishes. The group that remained therefore decided a second timestamp alone. Each step named the
entries of the step before, but nothing followed the commit steps, so no surviving group knew of the lost entry.

**Fix.** The commit step is sent once more, with the positions of all commit steps, and a repeated step records its dependencies too. The loss then
fails the task, with a checkpoint from before the rollback. The store still holds the two timestamps, as it can hold part of any transaction after such a loss.

The tester proposed to put the positions into the finish step. A resumed command finishes without the answers of the commit, so they would have had to be stored in the metadata.

**Cost.** One more Raft round in each group of a rollback. The leaders apply the writes meanwhile.

**Test.** `ClusterRollbackTargetTest.everyGroupDependsOnTheCommitStepOfEveryGroup` failed without the fix. It replaces the assertion that the last
group depends on the deciding group's commit, which it implies.
