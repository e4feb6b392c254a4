# A restore over 50 Mbit/s never finished

**Found by** the model that measured [heartbeats behind large entries](heartbeat-stream.md), which blamed the timeout of appends.

**How it showed.** With all processes behind one token bucket of 50 Mbit/s, a restore of 2M records sent 1.6 GB in 300 s and kept starting over.

**Causes.** The timeout of appends was a wrong guess. The logs showed two others.

1. A connection's probe waited behind its own large requests, while a new connection answered at once. The caller then replaced the connection, 44 times
   in that run, and each time everything in flight was lost.
2. Each node proposed up to 32 MiB of files at once. The entries were so late that leaders were handed off, and forwarded files timed out.

**Fix.** A connection that has just sent 1 MiB in one request may be silent for 10 s before a direct one replaces it. A switch to a relay is as quick as before.
A node starts with one file in flight, admits more while entries take under 2 s, and halves the limit when one takes longer.

| Build, one run each on a busy machine | Result |
|---|---|
| Before | Stopped at 300 s |
| Only the limit on files | Stopped at 300 s |
| Only the longer wait | Stopped at 300 s |
| Both | 126 s and 716 MB, with the right checksum and no repetition |

**Cost.** If one connection alone dies during a bulk transfer, its calls wait 10 s instead of 2.4 s. The first files of a restore or a move are sent with less concurrency.

**What remains.** A file of 4 MB must still reach a follower within 10 s. Slower links were not tried.

**Tests.** `PathSelectorTest.keepsAConnectionWhoseProbeWaitsBehindALargeRequest` and `FileWindowTest`.
