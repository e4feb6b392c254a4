# Azure, Google and key services

**Problem.** A second destination at another provider needs that provider's storage. Azure has no S3 interface, and Google's ignores the conditions that fence the checkpoint.
The backup key also lay in clear on every server. Nothing here was run against a real cloud.

## One HTTP store instead of two SDKs

| Option | New JAR files | Why not |
|---|---|---|
| Google's storage SDK | 68, 39 MB | It brings another gRPC, for five requests. |
| Azure's blob and identity SDKs | 16, 11 MB | Its retries must be turned off for writes, and its timeouts are its own. Resolved, but not run. |
| **The JDK's HTTP client, and Google's credential library** | 12, 2.8 MB, with the three modules and the AWS KMS client | Chosen |

`RestObjectStore` has the retries, timeouts, paging and order check once, and each service states only its requests and responses. The S3 back end shares the retry policies and the order check.
The price is Azure's credentials: a Shared Key signature is 25 lines, which Azurite verifies, but Entra ID needs the identity SDK and is not supported.
Deletions are single requests, 32 at a time, because each service has its own batch format.

Start-up with and without those 12 files, as the median of 15 alternating runs on a busy machine: `--version` 1.01 s and 0.98 s, `backup list` of a directory 0.67 s and 0.66 s. Runs varied by 0.2 s or more.

What the services' documentation and issue trackers changed:

- Google answers 404 for a missing bucket and a missing object, and only the text differs. The store takes only "No such object" for absence, so a new text stalls it and never deletes anything.
- Azure's 409 is a false condition only as `BlobAlreadyExists`, and its 412 can be a lease.
- Both listing offsets are inclusive, and Azurite ignores Azure's, so the client filters too.
- Azure advises under 1,000 versions of a blob, which the checkpoint reaches in minutes. The probe refuses versioning. Numbered checkpoints would permit it, but need a boundary object that every reader checks.

## One write a second

| Design | Lag p50, s | Lag p99, s | Throttled writes a second |
|---|---|---|---|
| The store only repeats a throttled replacement | 2.02, 1.96, 2.07 | 2.66, 2.68, 2.70 | About 7 |
| **The owner also waits 1.1 s, and then reads the minimum** | 1.13, 1.11, 1.13 | 1.94, 1.90, 1.90 | Under 1 |

The method is in [Performance](../docs/performance.md#lag-on-one-machine). The first row is the second without the event `WritesLimited`. The first run of the second row came earlier and took 35 s; the others alternated.
Waiting inside the store publishes a minimum that is already a second old, so the wait is in the state machine. The remaining throttled writes are probably the copies of slow ones.
The repetition stays for other writers, such as a promotion, which must get between two publishes. That is why the interval is 1.1 s and not 1 s.
Cloudflare R2 has the same limit and is not paced: the S3 back end does not know its provider.

An empty `STORAGE_EMULATOR_HOST` first meant the real service. A benchmark script that failed to set it then looked for default credentials, so an empty value is now refused.

## Wrapped keysets

A service encrypts one random wrapping key, and that key encrypts the keyset. AWS KMS takes at most 4,096 bytes, which a keyset exceeds at about 40 keys.
A rotation keeps the wrapping key, so running servers follow it during an outage. `rewrap` replaces it, so that a removed service cannot open later keys.
Recognizing an unchanged keyset by a hash would spare the servers that one request, but a wrapping that they cannot open would then stay hidden until their next restart.

"An outage stalls only a process that starts" was false in the first version, in three ways that reading the callers showed:

- Over a dozen callers catch `KeysetException`, and some go on without the object. An outage is therefore an `UnavailableException`.
- A standby coordinator opened the keyset only as the owner, so a failover in an outage would have stalled. Every coordinator now opens it in advance.
- A starting node loaded the keyset before it looked for a successor, and took writes if that failed. It now needs the key only if a successor is recorded, and then waits for it.

A standby cluster's nodes and a compactor still open a keyset only when they first need it.
