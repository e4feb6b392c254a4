# One handle for a directory, and fencing without a lock

## The problem

A `file://` store resolved its path on every call. A process could read `checkpoint.json` in one directory, find segments
in a second and write to a third, if the path was remounted in between. It also created a missing root, so a node without
its mount uploaded to its own disk. By reading the code, a writer that was paused between its ETag comparison and its
rename overwrote its successor once NFS had expired its lock.

## The handle

| Option | Result |
|---|---|
| Compare the directory's inode before and after each call | Misses a path that is replaced and put back within one call |
| Open the directory natively and use `/proc/self/fd/N` | Exact, but Linux only, and a closed descriptor's number is reused while calls are in flight |
| `SecureDirectoryStream` | Chosen. Reads, renames and deletes use the descriptor, and closing is safe. |

Java has no `mkdirat` or `linkat`. Those two go by path, and the result is then looked up through the descriptor. Every
call also compares the inode afterward, because a deleted directory would otherwise answer "no such object" for ever.

## The paused writer

Checking the lock again before the rename only moves the pause. The rename itself must fail, and it does if its source is
gone. Each writer therefore creates its temporary file, deletes those of all other writers, and only then compares the ETag.
Of two writers, at least one lists the other's file, and either deletes it or reads its result.

That made the lock needless between writers of this release, and harmful: a paused holder blocked its successor on a
local disk. It remains as a shared lock, only to exclude the exclusive lock of 0.4.0. A writer compares the ETag once before
all this, so that a deposed owner does not abort its successor's writes.

`FileObjectStoreTest` pauses a writer before its rename while another process writes. It observes the syncs through the
flight recorder's `jdk.FileForce` events, so no seam stands between the test and the real call. It has not run on NFS.
