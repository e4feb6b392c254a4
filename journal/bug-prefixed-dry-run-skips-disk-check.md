# `restore --add-prefix --dry-run` does not check disk space

**Open.** Found by a model that tested the restore tools.

**How it shows.** On a target without free space, the dry run exits 0 and the restore then fails. Without `--add-prefix`, the dry run exits
1.

**Cause.** `PrefixedRestore.runRestore` uses `RollbackDriver.previewRollback`, which does not ask the nodes for space.

**Left to try.** Compare the size in the preview with the free space of the nodes.

**Test.** None. It needs the command and a cluster.
