# After a rebuild of `checkpoint.json`, `backup copy` failed for good

A model that tested the rebuild found that an existing copy never got the last payments. The copy requires its source to describe the same task, and a rebuilt checkpoint has no cluster ID
and can have a later start. If either checkpoint is rebuilt, the copy now compares only the incarnation and the encryption, and keeps its own settings. It still verifies every object before it advances.
A copy whose own checkpoint is rebuilt is closed, and advises a new destination. `BackupCopierTest.copyTakesTheLastWritesFromASourceWhoseCheckpointIsRebuilt` shows it.
