# Checking a backup against what clients saw

## Problem

Every benchmark must check its answer. A full-size run records about 200 million writes of 200 bytes
on ten machines, and the source cluster is gone when the check runs.

## Options

| Option | Cost at 200 million writes | Verdict |
|---|---|---|
| Compare with the source's `kv checksum` | None | Not built as the check: it trusts the store, and the history window is 2 minutes |
| Log every key and value, gather and sort | 40 GB to move and sort (estimate) | Not built |
| Values derived from a few fields; keep the newest version per key | 4 GB, plus a map of every key on one machine (estimate) | Suits small fault runs, which need to name the key |
| The same records, summed as checksum differences | 4 GB read in place; 16 bytes per machine and time | Chosen |

`StateChecksum` is a sum of pair hashes. A payment reads each value that it replaces, so it knows its
own effect on that sum: new hashes minus old ones. The terms of all clients telescope to the checksum
of the live pairs. A lost update subtracts one old value twice, so the same sum also tests isolation.
A delete must know the value that it removes without another read; so it removes the account's last
entry, which is a function of the balance record.

Measured: 1,577,296 payments plus their aborted attempts made a 126.8 MB file, 80 bytes per payment
against about 800 bytes written.

The price: a mismatch does not name a key, and a transaction of unknown outcome adds a term that may
or may not count. The comparison tries every subset of up to 28 such terms. The client retries a commit
for 30 s, so unknown outcomes need a longer outage; the 5-minute runs had none.

## The shape of the load

With a fixed set of accounts, no size suits both 200 and 400,000 writes/s: a large set makes every
write of a small run an insert, and a small set makes a large run mostly conflicts. So the number of
accounts in a range follows its rate, aiming at 0.2 payments per account and second. At 20,000 writes/s,
6.3 million writes left 2.06 million live keys, and there were 1.9 retries per 100 payments.

Churn needs recently written regions. Sampling the ledger's own Zipf distribution was the first idea,
but most samples land in the tail, and it says nothing about other key spaces. Each group leader now
keeps its last few written keys, and churn asks for those.

## A bug in the measurement

The first 5-minute run reported a maximum lag of 31.5 s; its second largest sample was 3.04 s. The
sampler had been opened before the 30 s ramp-up, and its first read afterward took over 100 ms, so
it repeated the value from before the ramp-up, as it must for a hung read. The next sample, 28 ms
later, was 1.14 s. The sampler now opens when sampling starts.

## Churn that merged everything

The first churn split a region at a short made-up key and merged the region around a sampled key. From
one initial region, 8 seconds of this left all ledger keys in the single region `0..f`: splits mostly cut off
empty ranges. Splits now use the sampled or recently written key itself. The `baseline` commit has the
earlier rule.
