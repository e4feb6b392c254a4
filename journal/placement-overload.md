# Route lookups took placement down at 300 nodes

## What happened

The first 300-node run (commit `94f64f8`, 50 hosts of 8 cores, 8 load generators) collapsed on the ramp,
at about 300,000 writes/s. A tenth of that scale had been fine. Placement filled its 4 GB heap, used 4.6
cores and lost its ZooKeeper session, and then so did the standby. It was a feedback loop:

1. A timestamp took 4.9 s, so every transaction held its locks past the push age.
2. Nodes pushed 44,000 locks a second.
3. A node caches at most 32,768 of the 600,000 routes, so almost every push missed. Each miss was its
   own `ListRoutes` call, answered with 16 routes and 16 group descriptions.
4. Another 2,700 `WRONG_GROUP` errors a second made the same call.
5. Those calls made timestamps slower.

The wrong guess was that old locks are rare, so that a lookup for each would cost little. They are rare
only while the cluster is fast. The client had bounded the size of its cache but not its demand.

## Changes in the client

| Change | Effect |
|---|---|
| A lock names the group of its primary, as a hint | A push needs a lookup only if the primary has moved or its group is not yet known |
| One thread per process loads routes, in rounds | One lookup in flight, however many operations wait; a page answers every key in it |
| A mirrored table answers misses with one shared `GetRouteChanges` | At most 50 calls a second per load generator |
| A flush pushes the 256 oldest transactions, not 2,048 | Less added work when every lock is old |
| `RESOURCE_EXHAUSTED` backs off on the same server | Placement can shed lookups |
| Timestamps and lookups track the placement leader separately | A lookup that times out no longer sends timestamp requests to the standby |

Not built: a full table on every node, which is too much heap for 300 processes on one machine; and a
moved-to hint in `WRONG_GROUP`, since one shared poll already answers all operations on a moved region.

## Measurement

One machine cannot reproduce the collapse, so this run only forces many pushes:

```sh
tidemark bench lag --nodes 5 --regions 600000 --rate 8000 --churn-per-minute 3000 --duration 30s \
  --ramp-up 20s --seed 1 --flush-interval 250ms --set store.lock_push_age=1ms --set store.batch_interval=100ms
```

| | Placement cores | Node cores | Commit p50, p99 | Load average |
|---|---|---|---|---|
| Before (`1586f80`) | 0.57 | 4.07 | 255 ms, 722 ms | 62 |
| After (`f7a86f5`) | 0.36 | 3.77 | 284 ms, 801 ms | 70 |

That is one run each on a shared machine, with all changes together; their separate gains were not
measured. `PlacementLoadTest` holds the bound: 1,000 concurrent misses make fewer than 10 lookups.
