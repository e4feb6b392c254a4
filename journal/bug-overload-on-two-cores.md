# A fault run with TLS fails on two cores

**Open.** No run showed a wrong result.

## How it showed

A model that checked this release ran `chaos --tls --nodes 3 --rate 200 --churn-per-minute 200 --seed 31` on two cores. The first round, which has no fault,
did not recover within 30 s in three runs of three. Release 0.5.0 passed it in two of two, so it looked like a regression. An [earlier run](two-cores.md#result) had ended on a timeout with "not the leader".

## Measurements

Both versions ran at the same time on two pairs of cores, which were swapped after each run. The machine's other cores were busy.

| | 862de3e6 | 0.5.0 |
|---|---|---|
| First rounds that recovered | 0 of 4 | 0 of 4 |
| Maximum lag, s | 20.7, 18.2, 18.4, 20.0 | 12.5, 11.8, 14.5, 13.3 |
| The owner's first publish, s after it took up the task | 12.3 for a second owner, 16.4, 17.7, 18.3 | 11.4, 9.8, 13.4, 11.5 |
| CPU of all processes in the round's first 20 s, % of a core | 191-193 | 194-197 |
| Of that, the carrier threads of the harness, which run every client | 3.4-4.5 | 3.4-4.8 |

One more run of 862de3e6 and two of 0.5.0 also failed that round.

## What is known

- **Both versions lack CPU time.** In one run the cores were still at 199% when the last payments and region changes had ended. Task commands, a copy, a rollback and the compactor still ran.
- **The clients get about a 25th of a core.** A thread dump showed about 1,900 payments waiting for admission, a timestamp or a read. A dump 100 s after the arrivals had stopped showed none; some had timed out.
- **"Not the leader" only describes the last attempt.** `LeaderCaller` tries another replica after a timeout, and reports the last failure. In one run it named node-1 for a group that node-3 had led for 30 s.
- **A call that starts after its deadline** can come from a merge. Its lookup of the region has a timeout of its own, and the move that follows has the merge's.
- **A timestamp that is too old** fits latencies of 33-65 s, because `chaos` sets a history window of 30 s. The harness then ends the run without checking its recording.

## What is not known

The first checkpoint comes 4-8 s later than in 0.5.0 on these cores, in every pair of runs. The claim and the base snapshot both take longer. This release adds storage requests to them,
such as the checkpoint's mirror, and each request is slow here. That is a guess: the commits were not bisected. It was also not measured whether retries lower the throughput further.

No fix was tried. There is no expected-failure test, because the result depends on the speed of the cores: 0.5.0 passed and failed on the same machine.
