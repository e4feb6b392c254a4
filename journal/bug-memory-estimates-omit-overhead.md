# Two memory budgets counted too little

Found by a model that read the code for budgets. No run has shown a crash.

**Causes.** A scan's budget of 32 MiB counted only keys and values. With rows of 8 bytes, that is four million rows, whose objects take several
hundred megabytes. And the lock budget counts no primary key, because the locks of one prewrite share it. Locks that were loaded from a snapshot
each had a copy, which can double their size.

**Fix.** A page has at most one row for each 128 bytes of its limit, and the client counts that much for each buffered row. Loaded locks share their
primary keys. Counting the primary key instead would have changed which prewrites a replica refuses, and so needed a protocol version.

**Cost.** A scan or checksum of rows below 128 bytes takes more pages.

**Test.** `ScanTest.scanOfTinyRowsStopsBeforeTheirObjectsExceedMaxBytes` and `LockTest`.
