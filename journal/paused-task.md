# A paused task and the other tasks' reports

## Problem
A group drops predecessors and leader epochs at the cluster's retention timestamp, which a paused task stops. Every other task then
carried them in its reports. In the original report a running task's largest segment grew 6 times in 7 minutes, and the export of its
31 MB backup ran out of a 512 MB heap.

## Options
| Option | Defect |
|---|---|
| Drop predecessors from the store sooner | The paused task needs them when it resumes. |
| Omit those below the task's checkpoint, and say nothing | A restore replays from an earlier floor, and would trust a report whose predecessor is missing. |
| State the task's checkpoint as the report's retention timestamp | Safe for coverage, but it leaves only seconds of epochs for detecting a fork. |
| The same, but at least the history window ago | Chosen. It is exactly the watermark that the task would get alone, so no proof changes. |

## Measurements
One run each, with 15 groups on three nodes, 3,000 region operations a minute and a history window of 5 s:

| Version | Largest segment in each 20 s, in KB | All segments |
|---|---|---|
| 0.4.0 | 62, 69, 65, 69 | 5.6 MB |
| With a watermark for each task | 52, 62, 49, 58 | 4.8 MB |

These runs are too short to reproduce the reported growth, and a run with three groups showed no difference at all: a range has at
most one predecessor for each other group. `PausedTaskTest` checks the mechanism directly.

## Read-ahead
The scan bounded its read-ahead by stored bytes, but keeps decoded footers, which compress very well. A file's decoded size is unknown
until it is read. Returning footers compressed would give a hard bound, but would move their parsing to the proof's single thread.
The scan now predicts each result's size from the last 64, and keeps an eighth of the heap in flight. Footers that grow abruptly at the
same stored size can exceed that for three rounds.
