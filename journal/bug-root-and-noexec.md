# One command as root, or a noexec temporary directory, made a backup unreadable

A model found both by trying other products' public bug reports.

## Root

`sudo tidemark backup compact` exited 0 and left a `window` and compacted files that only root could read. It had also retired the segments
that they replaced. The servers' user could then neither compact nor restore, and `backup check`, run as root, still passed.

| Option | Why not |
|---|---|
| Refuse to write as root | It breaks servers that run as root, and `sudo` is how many operators reach the directory at all. |
| Make the files readable by everyone | A backup holds all the data. |
| Take the owner of the storage directory | That is often root, with the servers in its group. It would also give that owner the files of servers that run as root. |
| **Take the owner, group and mode of the entry's own directory, below the storage directory** | Chosen. The servers created the task's directory, so it names their user. |

A file changes its owner under its temporary name, so it never appears with the wrong one. A directory changes it just after its creation; a command that is killed
between those two calls leaves an empty directory of root. The first version set the permissions through Java's POSIX view, which clears the setgid bit that a
shared group depends on. Users other than root cannot change an owner, and follow the manual's rule of a shared group.

## noexec

zstd and RocksDB copy their native library to the temporary directory and load it from there. On a noexec mount, which hardening guides ask for, every
read of a backup ended with a stack trace. A clear message alone would still stop a restore in an emergency.

Both libraries look in `java.library.path` first. The launcher already extracted RocksDB's for that, so `bin/tidemark` now uses the same code to extract both into `lib/native/`
on first use, as it does with the start-up cache. The directory's name has the versions, so an upgrade in place never loads an old library. Unpacking them in the build
would add about 33 MB for two processors, and leave out the others. If nobody who may write `lib/` has ever run the program, zstd's failure names noexec and that step.

Netty needs nothing: it falls back to the JDK's sockets and TLS. Two clusters with TLS, whose data and temporary directories were all on a noexec mount, backed up and restored.

## Edited files

Tink reports nearly every defect of a keyset as "Parse keyset failed", and Tidemark dropped even that, because a parser's message can quote the key. The refusal now gives the position
of a syntax error or the reader's own reason, without any text that is long enough to be a key. A byte order mark is accepted. In a hosts file, the last of two
`zone=` or `roles=` fields won silently, and two spellings of one host name counted as two machines. Both are refused.
