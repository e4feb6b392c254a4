# Start-up time of commands

## Problem

`task status` should answer in under a second. The first version used 4.6 CPU seconds, nearly all of it to start the
JVM, picocli, Jackson and gRPC; with TLS it loads about 6,800 classes.

## Options

hyperfine means of 7 runs on 32 cores at a load average of 50 to 80. At that load the wall time of one command varied
by a factor of 3, so the table gives user plus system CPU time.

| Change | Command | CPU seconds |
|---|---|---|
| None | `task status` | 4.6 |
| C1 compiler only | `task status` | 3.7 |
| Ahead-of-time cache only | `task status` | 3.4 |
| Both, through `bin/tidemark` | `task status` | 3.5, and 2.3 in a later series of 6 runs |
| Build the model of all commands | `--help` | 3.1 |
| Build only the selected command group | `task --help` | 1.7 |

All three changes are in use, and the first four rows already include the third. At that load the fastest run
took 1.4 s.

- The cache comes from a training run in one process (`StartupTraining`), which costs about 16 CPU seconds per build.
  `-XX:+AutoCreateSharedArchive` needs no training, but would record whichever command ran first; it was not tried.
- picocli's classes are still loaded from its JAR file despite the cache. In one trace picocli took 0.5 s, Jackson
  0.4 s, the JVM 0.35 s and gRPC 0.2 s. picocli is the next thing to work on.
- Initializing Jackson on a second thread while picocli parses (commit 18d3cd4) showed no gain under load: the fastest
  of 6 runs took 1.96 s with it and 1.95 s without, and CPU time rose from 2.3 s to 2.9 s. It was removed.
- `bin/tidemark` first built with Error Prone, and a rebuild after a pull took 45 s. Without it, another took 13 s.
  `bin/test` now starts from `clean`, because Maven would otherwise skip the analysis of classes that are up to date.

## The exit took 300 ms

A wrong guess: that all the time went to starting. In a trace, 338 ms passed between the last class initialization and
the end of the process. HotSpot waits up to 300 ms at exit for threads in native code, and Netty's event loops were in
`epoll_wait`. `Main` now parks them first.

In hyperfine, 6 runs each against one 3-node cluster without TLS, on 32 cores at a load average of 6, the change took
`task status` from 1.150 ± 0.013 s to **0.861 ± 0.040 s**. The two builds also differ by unrelated commits.

The target is not met everywhere: ten runs on an otherwise idle 32-core virtual machine, seconds after its 3-node cluster started, took 0.98 to
1.23 s, with a median of 1.05 s. Its host was contended. During stalls, single runs before the change took 3.0 s with
frozen storage, 1.2 s without a Raft quorum and 2.2 s without a coordinator.
