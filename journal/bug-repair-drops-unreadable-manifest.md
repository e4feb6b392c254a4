# `backup repair` dropped an unreadable snapshot, and maintenance deleted it

A model that tested the restore tools deleted `window` and changed one byte of the base snapshot's manifest. `backup repair --yes` and
`backup verify` exited 0. The next garbage collection deleted the snapshot's intact files, so putting the manifest back recovered nothing.

## Cause

The rebuild skipped an unreadable manifest as it skips an unfinished upload, and looked for gaps only after the first snapshot that it had kept.
A model that read the code for the same mistake found that a child with an unreadable `checkpoint.json` counted as no child. A repair of the parent then
dropped its pin, and retention, truncation and deletion removed the child's base.

## Fix

Listing the problem was not enough, because the command stores the window before it exits 3. Keeping the snapshot in the window was wrong too: an
unfinished snapshot looks the same, and readers would select it. `OmittedObjects` finds a snapshot before the first intact one, logs whose snapshot has
vanished, and a last log that the segments cannot replace. The repair then stores nothing without `--discard-unreadable`.

Writing the tests showed two more deletions, of a snapshot after a gap and of the log that contains the first snapshot's time. The check before
a deletion read every log in the replaced period, but did not notice a period without logs. It now refuses a gap.

An incarnation with an unreadable checkpoint and no pin now forbids giving up any time, unless its oldest snapshot has data files, which an inherited base never has.
Storing a pin at the parent's start would have been simpler, but retention would have stopped silently, and for good.

A model that tested the fix found that it missed a child's lost base, which is only a manifest and so leaves no directory. The pin in the parent's window now counts as its trace.

## Cost and tests

A repair also reads the footers of the uncompacted segments. After an interrupted deletion it needs the option, although nothing is lost.
`WindowRepairTest` and `ContinuedBackupTest` have the cases.
