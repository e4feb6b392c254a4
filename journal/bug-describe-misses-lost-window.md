# `backup describe` misses a lost `window` of an encrypted backup with one log

**Open.** Release 0.5.0 documented it as a limit. A model that reviewed the journal and the manual listed it as a bug.

**How it shows.** The summary names no damage, although a read with the keyset fails.

**Cause.** A first compaction that was killed also leaves one log and no `window`. Telling the two apart [needs the
keyset](deleting-history.md), and `BackupCatalog.summarizeBackup` has none.

**Left to try.** Use the keyset if the command has one, and otherwise say that the window could not be checked.

**Test.** `WindowRepairTest.knownIssueSummaryMissesTheLostWindowOfAnEncryptedBackupWithOneLog`.
