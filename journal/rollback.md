# Rolling back live ranges

A restore needs empty ranges and no task, so repairing one tenant ended everyone's backup.

| Option | Assessment |
|---|---|
| Many ordinary transactions | Not built: a restore to a time between them sees a part. |
| One large transaction | Not built: its locks must fit in memory. |
| File ingestion | Not built: it bypasses the changelog, so the task misses it. |
| Stage on disk under a fence, then commit at one timestamp | Chosen. |

Staging holds no watermark. A prepared group holds reads and its watermark below the commit timestamp
until it has applied its last chunk, and its leader applies the chunks without the command. To keep
that from stalling the checkpoint, the commit timestamp lies in the future by the expected time to
apply: 1 s plus 15 ms for each chunk of the fullest group. That constant is an estimate, not tuned.

The first run failed because the metadata document held a `Key`, which has no JSON form. It now
holds the prefix in hexadecimal.
