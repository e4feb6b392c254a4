# A removal across a loss of metadata could refuse later starts

A model that audited release 0.6.0 found it by reading.

**Cause.** `finishRemoval` reads the task's intent version and then stores it under the task's name. If the metadata goes back in between,
the stored version exceeds the registry's, and each `task start` of that name looks like a delayed one until the registry catches up.

**Fix.** The check caps the stored version at the registry's. Ignoring such a version would admit a delayed start. With the cap, a start is
refused only if the registry changes during the command, and repeating it works.

**Test.** `TaskRegistryTest.removalVersionFromLostMetadataDoesNotRefuseANewStart`.
