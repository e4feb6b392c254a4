# `backup describe` missed a lost `window` of an encrypted backup with one log

Release 0.5.0 documented it as a limit, and a model that reviewed the journal and the manual listed it as a bug. The summary named no damage, although a read with the keyset failed.

A first compaction that was killed also leaves one log and no `window`. Telling the two apart [needs the keyset](deleting-history.md), and the command ignored the one that it was given.
It now uses it, and exits with status 3. Without a keyset it says that the window may be lost. `WindowRepairTest.checkOfALostWindowUsesTheKeysetOrSaysThatItNeedsOne` shows it.

**Open.** `backup list` and `backup check` read no keyset, and report nothing in that state. Segment names do not show which ones compaction has deleted, because a combined object's name has no sequence.
Calling the state damaged would make the choice of an incarnation refuse an intact backup after a killed compaction. A compactor reports the loss in `backup check` at its next step.
`WindowRepairTest.knownIssueSummaryMissesTheLostWindowOfAnEncryptedBackupWithOneLog` shows it.
