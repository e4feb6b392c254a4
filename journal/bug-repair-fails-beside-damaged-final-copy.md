# `backup repair` failed beside a damaged `final/checkpoint.json`

A model that retested the [checkpoint's copies](bug-late-write-creates-deleted-checkpoint.md) deleted `checkpoint.json` of a removed task and damaged its final copy. `backup repair` exited with status 3.
After the operator had deleted the damaged object, the command restored the mirror, and the removed task showed as running.

**Cause.** The search for a lost version let the copy's damage escape. The mirror never receives a removal, so deleting the copy deleted the only evidence of it.

**Fix.** Only a removal creates that object, so the repair takes a damaged one as proof of a removal, and stores the mirror's version as removed. Without a mirror it rebuilds the
checkpoint from the log, which is removed too. The copy is read three times first, because a response that was damaged in transit must not hide an intact copy.
An owner still stops at the damage, and restores nothing.

**Test.** `CheckpointLossIT.repairKeepsARemovalWhoseFinalCopyIsDamaged`.
