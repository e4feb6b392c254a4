# What the simulation must do to be able to fail

## Problem

A checker that passes proves little. The first 6,000 seeds of the simulation passed at the first
attempt, which said either that the code was right or that the simulation was blind. Planted bugs
were the way to tell.

## Decisions

**Check every span, not the published minimum.** The minimum is usually held by some other range,
which hides a premature span. With the check on every span, most bugs in the watermark and the
advancer failed on the first seed that a thread tried.

**Seal keys.** "No write at or below T is missing" is also a claim about the future. Each read and
each span seals its keys at its timestamp, and a later commit at or below a seal is the failure.

**In-memory tables.** The store sits on a small `Storage` interface. A seed takes about 65 ms of CPU
in memory (6,000 seeds in 403 CPU-seconds, build included). Ten seeds on RocksDB took 12.6 s of wall
time at a load average of about 100. Three seeds still run on both, and must produce the same counts
of events and outcomes.

**Fault rates per seed.** Each seed turns about 30% of the fault kinds off and draws rates for the
rest. This was not compared with fixed rates.

## Two planted bugs were missed

Of the first 24 patches, 22 were caught. These two passed all 2,000 seeds:

- `prewrite-ignores-closed-ts`
- `move-forgets-closed-ts`

Both remove the rule that a new lock cannot commit at or below the closed timestamp. The wrong guess
was that delayed messages make timestamps stale enough to exercise it. They do not: a client fetches
its commit timestamp after its prewrites, so a perfect timestamp service always returns one above
every closed timestamp. The rule matters only when the service itself is stale, as a deposed
placement leader is.

A new fault lets a client commit at the lowest timestamp that its prewrites permit. Both bugs are now
caught. It also made a dependency explicit: under that fault, backups stay exact, but a client's read
is repeatable only at or below the closed timestamp. Fresh reads rely on placement's lease.

## The rarest catches

Threads start at multiples of 500, so the offset of the failing seed shows roughly how many seeds a
bug needs. The new fault changed what every seed does, which gave a second sample.

| Bug | Offset before the new fault | After it |
|---|---|---|
| `advancer-ignores-retention` | 81 | 148 |
| `publish-without-claim` | 81 | 18 |
| `move-accepts-stale-page` | 51 | 3 |
| `move-forgets-closed-ts` | Missed | 43 |
| `commit-record-not-pinned` | 19 | 8 |

Every other bug had an offset of 7 or less. The 2,000 seeds of the test suite therefore leave a
margin of more than ten times on these bugs.

## Result

A further 20,000 seeds, with the new fault, passed. The simulation has found no bug in the production
code so far.
