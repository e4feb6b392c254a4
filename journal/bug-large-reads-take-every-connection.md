# On a slow link, large reads took every S3 connection

A model that read the code found it. A verification or a snapshot merges up to thousands of files, and starts a read for each. The client has 256 connections, and a wait for one times out.
On a slow link the reads that waited failed after their retries, although the others made progress.

Limiting the number of open files would have sent more of them through the local disk. Reads above 128 KiB now queue without a timeout for 192 of the connections. Each one that holds a
connection still fails if it makes no progress.

`ConnectionPoolTest` shows it with a server that sends one byte a second.
