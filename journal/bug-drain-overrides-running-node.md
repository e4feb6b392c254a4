# A drain declared a running node lost

**Found by** a model that tested the node procedures. In one of three runs, a drain just after another node had joined took the override path, without harm.

**Cause.** A new group needs every member for its first election, so placement drops a member that is due for replacement. It did not check that the member was down.
A running one can complete the election between placement's check and its update. The survivors could then see a log that only the dropped node had, and fail the tasks.
That race was found by reading, and was not seen in a run.

**Fix.** Only a member without a session, or with a faulty disk, is dropped. A running one takes part in the election, and is then replaced as usual.

**Cost.** The drain of a node that has a session but answers no peer waits until that node is stopped, if it is in a group that has never had a leader.

**Test.** `UnelectedGroupTest.drainDeclaresNoRunningMemberOfANewGroupLost`.
