# Routes in pages

## Problem

At 600,000 regions, 36 default clients committed 155,000 of 400,000 writes/s. A client kept 32,768 routes and then dropped
them all, so nearly every key cost a lookup on placement's one thread. `preloadRoutes()` reached the full rate, but those
clients needed about 15 s to start. Regions are spread round-robin, so neighboring routes do not coalesce.

## Roofline

A client that writes everywhere must learn every route once: about 3 bytes of key and 2 of group. After that it needs only
the 67 route changes a second, whatever the region count. Splits and merges within a group change no route.

## Options

A program that is not committed ran real route caches against a real routing table over loopback: 600,000 regions, 300 groups,
67 moves a second and 11,000 skewed keys a second for each client. The machine was shared, at a load average of 45 to 75. CPU time
is that of the lookup thread. Each row is one run, and its figures are for one client.

| Option | First route | Loading all routes | Afterward, each second | Heap |
|---|---|---|---|---|
| Bounded cache (0.4.0) | 40 ms | Never ends | 52 calls, 1,800 KB, 78 CPU-ms | Not measured |
| `preloadRoutes()` (0.4.0) | 1,500 to 2,400 ms | 27 MB, 490 CPU-ms | 11 calls, 3 KB, 1.2 CPU-ms | 72 MB |
| Cached pages, and point lookups for all keys | 12 to 27 ms | 5.9 MB, 59 CPU-ms | 8 calls, 5 KB, 2.8 CPU-ms | 15 MB |
| **Cached pages, and point lookups only for rejected keys** | 8 to 45 ms | 5.9 MB, 28 CPU-ms | 7 calls, 5 KB, 1.2 CPU-ms | 16 MB |
| The third row at 60,000 regions | 30 to 62 ms | 0.7 MB, 15 CPU-ms | 12 calls, 6 KB, 5.8 CPU-ms | 2 MB |

The first route is the only addition to the time to the first commit. It costs one call of 58 KB, most of it the 300 groups, and
that is all that a one-shot command pays. The first client of a placement term waited about 1 s more, in a cold JVM, and the
term spent 0.9 CPU-seconds on dividing and encoding the table.

Not built:

| Option | Why not |
|---|---|
| Pages served by the nodes | Each node that serves needs the table, so placement sends it up to 300 times. That is less only above 300 clients, and it adds a second cache that can be outdated. |
| Reloading the page of a rejected key, without a change log | By calculation, 3,600 clients reload 5,000 pages a second, because each reload repairs only one of 600 pages. |
| Polling for changes, as `preloadRoutes()` did | 14,000 calls a second from 3,600 clients, also when they are idle. |

## What makes it simple

Every lookup returns the current route of each rejected key. So the change log is only an optimization, and pages need no versions.
When the log has expired or placement has failed over, a client keeps everything and repairs single routes as groups reject them. A new
leader's pages have gaps, and a gap never replaces a route. Before, a failover made every preloading client download the table again.

## At scale

With 300 nodes, 600,000 regions and 36 default clients, the cluster committed 375,000 writes/s. Placement answered 330 to 500
lookups a second, and used 0.8 to 1.1 cores, including 230,000 timestamps a second.

3,600 caches in one process, on 9,000 regions, all had their routes after 19 s. They then made 1,800 calls a second for 11 MB, and
used under 0.2 cores of the lookup thread. That process reached only 86% of its 400,000 keys a second.

## What still grows with the region count

The one-time download, at 10 bytes a region. If 3,600 clients that write everywhere start in the same second, they need 21 GB and, by
extrapolation, 100 s of the lookup thread. Pages served by the nodes would be the next step for such a fleet.

## Wrong guesses

- That answering every missing key by itself as well was harmless. It doubled the cost of loading.
- That pages for the first 32 missing keys were enough. Sorted keys share a few pages, so the limit now counts pages.
- The first run with 3,600 caches never finished. Its server lacked placement's bounded queue, and kept answering calls that had timed out.
