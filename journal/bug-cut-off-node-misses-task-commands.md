# A node without metadata stalled every started or resumed task

Two models, one testing the checkpoint and one checking recorded histories, cut one node off from all metadata servers. It kept
its groups and its running tasks. A task that was then started or resumed did not advance until the link returned.

An agent learned of tasks only from its cached registry, and a node that starts no flush has no stalled upload to hand off for.

The owner's feedback, which reaches every node each second, now carries the task's record. `ForwardedTasks` uses a record only if
its version is above that of the node's registry, and forgets it a minute after the last feedback. Handing off the groups instead
would move leaders for a fault that does not affect commits. The store already tolerates a stream that is newer than the leader's
registry, since another leader can have opened it.

The cost is the record's size, some hundred bytes for a task with few ranges, in each feedback. A node of an earlier release
ignores the field. The tests are in `OwnerFeedbackTest`.
