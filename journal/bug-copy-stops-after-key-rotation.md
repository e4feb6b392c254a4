# A copy stopped after a key rotation

A model that tested the recovery procedures truncated a source and rotated its key between two rounds of `backup copy`. Every later round failed.

The copy has to compact its own segments to meet the source's logs again. It had no `keys`, so it permitted only the keys of its newest objects, and those were older than the rotation.
Each round now takes over the source's entries for the keys that its keyset has. That costs two GETs in a round of an encrypted copy.

`BackupCopierTest.copyCompactsWithAKeyThatNoneOfItsObjectsUses` shows it.
