# A second copy, and Object Lock

An ordinary 85 s copy that spanned a compaction passed `describe` and `check`, and could not be restored.

## Order of writes

A round copies data, verifies it in the destination with the ordinary verifier, writes the window, and then the checkpoint.
The opposite order fails: the old window with the new checkpoint needs segments that the source may have deleted. A kill between
the two writes leaves logs that extend past the checkpoint, which readers accept.

The test that kills a round at every write first had only 6 kill points, because its proxy missed `putImmutable`. An assertion on
the number of kill points found that. `chaos` now kills `backup copy --follow` at random times and checks what each kill left. One
2-minute run (seed 5, encrypted, all fault kinds) recorded 12 states of the copy and had no violation.

## Speed and lag

These figures are from one MinIO on a 32-core machine that other work overloaded, with a load average of up to 72.

| Measurement | Result |
|---|---|
| First copy of 385 MB of segments, three runs | 14.5, 16.7 and 22.8 s |
| The same data after compaction, two runs | 13.4 and 18.1 s |
| Age of the copy just before it advances, at 2,000 writes a second, `--interval 1s` | Median 7.0 s, maximum 14.7 s in 13 rounds |
| The same with the default interval | 21 to 23 s in 3 rounds |

The measured 17 to 29 MB/s is far below the hardware's limit. Every byte is decoded twice, before the
upload and after it. A copy of 385 MB took 64 to 70 CPU seconds as segments, and 22 to 29 as compacted files. It has not been profiled.

## Checkpoint versions under a 30-day lock

| Option | Locked versions, calculated | Decision |
|---|---|---|
| The bucket's default lock on all | 26 million | The problem |
| Lock only the second copy | 260,000 | Works, but leaves a single bucket unprotected |
| Publish every 10 s | 260,000 | Costs lag |
| The default lock every 10 s, and one day for the rest | 260,000, plus 864,000 of the last day | Chosen |

The coordinator learns of the lock from the headers of its own checkpoint read, so this needs no option and no extra request.
