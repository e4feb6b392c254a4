# Old metadata failed the child of a finished restore

A model that grouped the known bugs by cause found it by reading.

**How it showed.** The metadata returned on a disk from during a `restore --continue-backup` that had since finished. A node registered the
child again, and it failed at once: "a restore into its ranges began while the metadata lacked the task".

**Cause.** `RegistryState.recoverTask` could not tell the child's own restore from a later one. The source and the time are no proof,
because a second restore can repeat both.

**Fix.** The child's ID is now derived from the restore's ID, which changes no format. An active restore does not fail its own child.

The failure had also guarded two other cases. An abort that erases the data now fails the child itself, and a resumption that would load
data under a live child is refused. `--abort` finishes a restore that has served, and keeps its child.

**What remains.** The child of a restore that 0.5.0 began still fails, as does one that is recovered only after that `--abort`.

**Test.** `RegistryStateTest.recoveredChildFailsForEveryRestoreExceptItsOwnActiveOne`.
