# A killed writer's temporary file outlived `backup delete`

A model that tested the restore tools killed `backup compact` while it wrote to `file://` storage. The temporary file, with 3.5 MB of values, survived garbage collection,
truncation and `backup delete`. Its directory was never empty, so every later run retired it again.

The store removed a temporary file only in a `finally` block, and its listings hide such files. `ObjectStore.deleteTemporaryFiles` now removes them from retired and abandoned
directories, from compacted minutes of the log, and from a deleted incarnation. It needs no age limit: a writer that loses its file gets an unknown outcome, and retries.
`TemporaryFileTest` shows it.
