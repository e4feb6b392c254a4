# Running the test suites side by side

## The problem

A full run took 34 minutes on 32 cores. One Maven build tested each module before it compiled the next, so the multi-process tests
started after 16 minutes. They then ran in alphabetical order, and the etcd adapter waited for everything.

## Options

| Option | Result |
|---|---|
| More Maven threads | No gain: the modules form a chain of 11, and Maven orders the goals by it. |
| Surefire's `balanced` order | It reads a statistics file that each run rewrites, so a fresh clone has none. |
| JUnit's console launcher for each class | It would repeat every class path, property and variable of the POMs in a script. |
| One queue for all jobs, longest first | The longest jobs are all clusters, so it would start with more of them than the cores can serve. |
| **Build once into a private repository, then one Maven process for each job, in two queues** | Chosen. A job costs about 3 s to start. |

One queue runs nine multi-process classes at a time. The other runs two modules at a time, with two forks each. `tests/durations.txt` orders
both. The simulation runs at the lowest priority, so that it cannot starve a test that asserts a lag. No test, seed or observation period changed.

## Measured

Other builds shared the machine in these runs, so they are upper bounds.

| Run | Load average | Time |
|---|---|---|
| The queue of modules alone, 2,653 tests | 20 to 35 | 4 minutes to build, and about 11 to test. `tests/node` took 387 s instead of 830. |
| Everything, 3,130 tests | 50 to 260 | 30 minutes. Only one test failed for lack of time. |
| `bin/test backup/coverage` | About 20 | 40 s |

## What failed

- Failsafe 3.6 ignores `skipTests`, so the first build step ran every multi-process test as well.
- A test of the lag alert needed an evaluation every 5 s. In the shared file that made every other rule's test 12 times slower, and it timed out.
