# An edit without a key shortened the retention of an encrypted backup

A model that read the code for trusted cleartext fields found that `restore --continue-backup` gave the child the retention in its parent's `checkpoint.json`.
An edit there, with a new CRC, outlived the attack: the new cluster expired its own history. The compactor and a copy deleted by the same field.

## Fix

The checkpoint can now only lengthen the retention of an encrypted backup. The compactor takes the longer of it and the registry's. A restore and a copy have no registry, so the coordinator
also encrypts the retention into `keys`: at `task start`, at `task update`, and as owner if it is absent. A copy keeps its own there.

Falling back to the checkpoint when nothing is sealed would have made the fix void, because the same writer can delete `keys`. A child or a copy then keeps everything, and warns.

A model that retested this found that `backup truncate` still checked only the cleartext value. It now takes the longer of the two.
Another then deleted `keys` as well, and the command truncated again. That was first left, because nothing sealed is also the state of every backup of 0.5.0, which an operator must be able to truncate.
The command now refuses, and prints the cleartext retention. The operator seals one, or confirms that value with `--accept-unsealed-retention`, which never overrides a sealed one.

## Cost and limits

That also happens to an encrypted backup that no coordinator of 0.6.0 has owned. A registry from an old disk can keep history longer until the next `task update`. The owner reads `keys` once more every 10 s.

The writer can still put back an older `keys`, and so choose among the retentions that the task once had: storage alone cannot show that a newer version existed.
Such a writer can overwrite the same objects itself, and versioning with Object Lock protects against both. An [edit of `window`](bug-edited-window-deletes-history.md) has its own fix.

**Test.** `ChildRetentionTest` and `EditedRetentionTest`. Each has an expected failure for the older `keys`.
