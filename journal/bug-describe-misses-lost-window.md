# `backup describe` missed a lost `window` of an encrypted backup with one log

Release 0.5.0 documented it as a limit, and a model that reviewed the journal and the manual listed it as a bug. The summary named no damage, although a read with the keyset failed.

A first compaction that was killed also leaves one log and no `window`. Telling the two apart [needs the keyset](deleting-history.md), and the command ignored the one that it was given.
It now uses it, and exits with status 3. Without a keyset it says that the window may be lost. `WindowRepairTest.checkOfALostWindowUsesTheKeysetOrSaysThatItNeedsOne` shows it.

`backup list` and `backup check` read no keyset, and still reported nothing. Segment names do not show which ones compaction has deleted, because a combined object's name has no sequence.
Calling the state damaged would have made the choice of an incarnation refuse an intact backup after a killed compaction. Garbage collection now writes the one-byte object `segments-deleted` into the first log
of an encrypted backup before it deletes those segments. A backup whose only log release 0.5.0 has collected lacks it, and still needs the keyset.
`WindowRepairTest.summaryFindsTheLostWindowOfAnEncryptedBackupWithOneLog` shows it.

The marker first broke `chaos`, whose checker decoded it as a block file. No restore reads it, so the checker now skips that name.

## A log of release 0.5.0
A last attempt took a log's manifest without any segment name up to the log's end for a lost window. It found the loss, but also called an intact backup damaged:
a first log can end before every segment's name, and its compaction can be killed before it writes the window. `WindowRepairTest.killedFirstCompactionThatEndsBeforeEverySegmentIsNoDamage` failed with it.
The choice of an incarnation reads no keyset, so it would refuse to restore that backup. Only the encrypted manifest tells the two states apart.

`backup list` therefore warns as `backup describe` does (`BackupCommandsTest`). `WindowRepairTest.knownIssueSummaryMissesTheLostWindowOfAnEncryptedLogOfRelease050` shows what remains.
