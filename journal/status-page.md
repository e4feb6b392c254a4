# The status page in an outage

## Problem

With seven or more tasks and MinIO or ZooKeeper paused, the page said that the coordinator did not answer, and kept the
healthy cards. `/status.json` took 12 s. It took the latest sample, and then read the window's start and the key space of
each task in turn, with 1.5 s for each. Seven tasks passed the browser's 10 s timeout. With six, a sample from before
the outage arrived 9 s late, and the page stamped it with the browser's clock.

## Options

| Option | Outcome |
|---|---|
| Read the window and the key space in the periodic sample | Not built. A request would do no I/O, but every coordinator would make the owner walk each coverage map every 0.7 s, with no page open. |
| Read them on request, in parallel, with one deadline of 1 s | Chosen. This bounds the slowest answer below. |
| Also skip a source that failed in the sample | Chosen. This gives the later answers below. |

A sample also skips the owner once the registry read has failed, since finding the owner needs ZooKeeper too.

One run with 8 tasks and 3 nodes, 14 s for each fault, polling every 100 ms on a shared 32-core machine:

| Paused | Slowest answer | Last answer | Cause named after | Oldest sample |
|---|---|---|---|---|
| MinIO | 1,063 ms | 23 ms | 2.3 s | 3.7 s |
| ZooKeeper | 1,014 ms | 10 ms | 2.3 s | 2.3 s |
| Two of three nodes | 73 ms | 23 ms | Not timed | 0.8 s |

The 2.3 s are the sample interval and the read timeout. A shorter timeout would report slow storage as unreadable.

## A lost quorum

A leader that loses its followers steps down, so its ranges were blamed on the only healthy node. The owner does not know
a group's replicas, because the backup sees a store only through its reports. It infers the loss from a leaderless group
and an unreachable node other than the last leader, and says "probably".

## Selected text

Suspending the refresh during a selection would let a forgotten selection hide an outage. The page instead patches its
elements by key. Only a selected time or error message keeps its text; a state or a lag always changes.

## Tests

`chromium --dump-dom` sees one load of the page, and these faults need a page that stays open. `StatusPageIT` drives
Debian's Chromium through Selenium, and never reloads it.
