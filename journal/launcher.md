# Starting a cluster of real processes

## Problem

Tests, benchmarks and fault injection need every server as its own process, and a later command must find and signal
those processes. With nine developers' test clusters on one 32-core machine, the load average passed 190 and tests
timed out. Much of the CPU time went to starting and warming up JVMs that lived for a minute.

## JVM settings

`cluster up` with 3 nodes (13 processes): the CPU seconds of all server processes until the cluster serves, and the
mean PSS of a node. Three alternating runs each, at a load average of 45 to 84. Wall times (9 to 25 s) were dominated
by the other load.

| Settings | CPU seconds | Node PSS, MiB |
|---|---|---|
| G1 and both compilers | 66.7, 74.1, 62.2 | 253, 246, 260 |
| Start-up cache only | 58.3, 43.9, 42.7 | 237, 243, 240 |
| `--lightweight` only (C1, serial collector, small heap) | 40.2, 36.1, 42.3 | 140, 140, 138 |
| Both | 30.3, 34.9, 30.1 | 143, 142, 143 |

Tests, `demo` and `chaos` use both. Benchmarks keep the optimizing compiler unless nodes outnumber cores. The loss of
peak throughput under `--lightweight` was not measured here.

A wrong guess: that the 50 MB cache would cost each node much private memory. It changed PSS by 5 MiB or less with
lightweight settings.

## Other decisions

| Question | Rejected | Chosen |
|---|---|---|
| Is this PID still our process? | The PID alone: the kernel reuses it. PID and start time: the JDK derives the start time from the boot time, which moves when a fault steps the clock. | The command line must contain the process's run directory. |
| How do parallel tests avoid each other's ports? | Probing alone: a killed node's port looks free. Lock files: they need a shared directory. | A UDP socket on the first port of each block of 100. |
| How do several machines agree? | SSH from one launcher: it needs keys and a remote shell. | Each computes the same plan from the same options. |
| When may an empty ZooKeeper server vote? | A flag on the running server: it would stay in the unit file and apply to a replaced disk. | `--bootstrap` writes a marker and exits. |

## Bugs found

- Ports were first selected from 20000 to 32000. Some machines assign ephemeral ports from 16384, and a restarted
  process failed with "Address already in use". The range is now 2000 to 11000.
- Writing the production procedure showed that only the launcher could create the first groups. That added
  `cluster initialize`.
