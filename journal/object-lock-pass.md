# The Object Lock pass at full size

The pass listed every object of the task, and then every version. At 400,000 writes a second the log leaves 10 to 13 million delete markers a day, and a lock of 30 days
keeps them all. By calculation the second listing took 9 to 22 hours, for a pass that runs every six. The first had to skip all markers within the timeout of one page, and if it did not, no lock was extended.

| Option | Verdict |
|---|---|
| Lock each segment when it is deleted | Does nothing for a deletion by someone else, which is what the lock is for. |
| List the known directories one by one | A new kind of object would silently lose its lock. |
| Remember how far the previous pass came | New state in the bucket, which an attacker could edit. |
| **One listing of versions that jumps over what is finished** | Chosen. |

A page of versions counts delete markers as entries, so no page is slow. When the listing reaches a `log/` directory, it restarts at the oldest segment that can exist or can have been deleted since
the last pass. Three things bound that: the window's pending retirements, the logs written in the last 18 hours, and those 18 hours themselves. An edited window can only raise the first.
A missing or damaged window makes it list the whole log, as before.

By calculation a pass at full size now lists 17,000 pages instead of 620,000 to 780,000. It still sends two requests for each deleted segment, so it runs 64 at once instead of 16.
This ran on MinIO and on a fake with ten days of versions, and not on S3.
