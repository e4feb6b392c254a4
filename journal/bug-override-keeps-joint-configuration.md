# An override never ended for the last survivor of two voters

**Found by** a model's new test, which stopped one of two voters and removed it by force at once.

**How it showed.** Every group stayed without a leader, and `node list` said that it waited for the removed node.

**Cause.** The survivor still led for up to an election timeout, and began the ordinary change to itself alone. That joint configuration could not commit. SOFAJRaft ignores a reset
to the new voters of a joint configuration, so the override first reset them to the local node alone. For a single survivor that was the same list.

**Fix.** The intermediate list is the target plus a placeholder, so at least one of the two resets takes effect.

**Cost.** None.

**Test.** `SoleVoterTest.overrideEndsAJointConfigurationWhoseOnlyNewVoterIsTheSurvivor`.
