# `restore --add-prefix --dry-run` did not check disk space

Found by a model that tested the restore tools.

**How it showed.** On a target without free space, the dry run exited 0 and the restore then failed. Without `--add-prefix`, the dry run exited
1.

**Cause.** It used the preview of a rollback, which did not ask the nodes for space.

**Fix.** The preview adds up the writes of each group, and asks each node for four times its share, with the request that staging uses. The
preview of a plain rollback still succeeds on a full disk, because an operator needs its counts to decide.

**Cost.** One call to each node. Its lease can delay another restore by 2 s.

**Test.** `RollbackDiskSpaceTest.previewFindsThatANodeLacksTheSpace`.
