# A restore reported success after an abort had erased its data

Found by a model that reproduced the known limits.

## Symptom
The restore command was suspended after its decision to commit, and the metadata went back to before that decision. `restore --abort` and the
restore both exited 0. The restore printed its full checksum, and the target had some of the keys or none.

## Cause
Only the metadata chose between commit and abort. Both commands then told all groups in parallel. A group keeps the first end that reaches it
and answers success to the second, so neither command learned that it had lost.

## Fix
`RestoreDecision` lets the lowest group decide, as in a rollback. A command sends its end to that group, reads what the group kept, and sends
that to the others. The loser completes the winner's outcome and fails. Completing it matters: a loser whose record says `committing` would
otherwise leave a restore that can be neither aborted nor resumed.

Returning the outcome from the Raft command was the obvious design, and would have needed a new protocol version. `ListRestores` of version 2
already shows it, so no command changes, and the fix also holds on a cluster of 0.5.0. A command of 0.5.0 can still abort other groups first; the commit then
reports that the data is partial.

The first version aborted if the lowest group neither held the restore nor remembered a commit, because a group forgets an abort after 64
later ends. It forgets a commit too. A model that tested the fix killed a restore after that group's commit and ran 64 others; the resumption
erased the rest of the data. Now the command commits while the metadata still records its decision, and otherwise changes nothing and fails.

Two related mistakes were in the same code. An abort that was "finished instead" closed the child of `--continue-backup`, although the ranges
had its base. And the test for "nodes can list restores" asked whether the newest version was active, which stopped meaning version 2 when
version 3 was added.

## Cost
The end of a restore takes five more rounds of calls, and no group serves until all have answered the first.

## Tests
`RestoreDecisionTest`, `RestoreCommitIT.survivingRestoreFailsAfterAnAbortThatMissedItsDecision`.
