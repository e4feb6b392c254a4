# A task that starts during `restore --continue-backup` can block it

**Open.** The journal of release 0.5.0 said that a task which takes the last entry of the registry blocks the child's registration, when `--abort` is no longer possible.
A model that reviewed the journal listed it as a bug.

That cannot happen. The restore's reservation counts toward both limits, and the child's registration does not count it again.
`ContinuationCapacityTest.childTakesTheEntryOfItsRestoreInAFullRegistry` passes without a change.

What remains is the name. If someone starts a task with the child's name on other ranges during the load, the restore fails with "already exists", and finishes once that task is removed.
The reservation would have to hold the name, which changes the registry's format. `ContinuationCapacityTest.knownIssueTaskWithTheNameOfTheChildBlocksItsRegistration` shows it.
