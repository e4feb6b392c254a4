# A restore failed because another one ended

Found by a model that restored many tenants at once. A command exited 1 with "another command has completed or aborted restore", which named
a restore of other ranges.

The list of unfinished restores read the reservations and then each one's state, and took a missing state for an error. It now omits a restore
that has ended between the two reads. It costs nothing. The test is
`RestoreCommitIT.restoreIgnoresAnotherThatEndsBetweenItsTwoReadsOfTheMetadata`.
