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

That did not meet the target everywhere: ten runs on an otherwise idle 32-core virtual machine, seconds after its 3-node cluster started, took 0.98 to
1.23 s, with a median of 1.05 s. Its host was contended. During stalls, single runs before the change took 3.0 s with
frozen storage, 1.2 s without a Raft quorum and 2.2 s without a coordinator.

## With TLS it took 1.3 s

The training run had no TLS, so 700 JDK classes came from outside the cache. The work was also serial: the JVM, picocli,
Jackson, the key check, Netty's native library, and then the handshake.

Wall time of `task status` with TLS on 8-core cloud VMs, medians of 7 runs. A VM's speed drifted by 20% within minutes, so
compare only within a row. Except in the first three rows, the variants ran in turn.

| Change | Before, s | After, s | Kept |
|---|---|---|---|
| Train with TLS | 1.57 | 1.38 | Yes |
| No Flight Recorder events in Netty | 1.38 | 1.31 | Yes |
| Transparent huge pages | 1.38 | 1.27; only 0.03 less in a later series | Yes |
| Initialize the libraries on other threads, and wait for them before the command | 1.31 | 1.02 (6 runs, not in turn) | No |
| Do not wait, and start Logback and the TLS library on threads of their own | 1.04 | 0.83 | Yes |
| Build only the selected command of a group | 0.71 | 0.66; no gain in an earlier series | Yes |
| Also train the S3 client | 0.71 | 0.77; `backup check` from 1.52 to 1.07 | No |
| Convert picocli's Java 5 class files, which JDK 25 excludes from the cache | 0.66 | 0.59; no gain in an earlier series | No: it modifies a third-party JAR file |
| picocli first on the class path | 0.84 | 0.83 | No |
| Serial collector; `-XX:-AOTReplayTraining` | 0.74 | 0.76; 0.75 | No |

Together: from 1.27 s to 0.68 s with TLS, and from 0.82 s to 0.60 s without. The aim of 0.5 s was missed. The script and
the JVM with its cache take 0.14 s, opening 142 JAR files 0.1 s, and the first call 0.2 s.

- On 2 cores the first version of the preloader made the command slower, from 0.87 s to 1.19 s without TLS. It now runs
  only with at least 4.
- A larger cache is not free: the JVM loads every class in it at each start. That is why S3 stayed out, until
  it proved to [save a restore a second](restore-fixed-cost.md).
- Creating the test certificates in the training process made every later start verify the signature of Bouncy Castle's
  JAR file, for about 0.2 s in a trace. Merely using the class that creates them had the same effect.
- A wrong guess: that the JDK's TLS would start faster than the native library. It took 1.44 s against 1.38 s.
- Building only the selected command silently emptied the completion script; see the [trial](production-trial.md).
