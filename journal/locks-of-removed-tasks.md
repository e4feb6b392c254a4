# The compactor finds locked backups in storage

The compactor extended the Object Lock of a removed task only while `/locked-tasks` had its settings. After a
[loss of all metadata](bug-metadata-loss-ends-object-lock.md), those locks ran out, and nothing said so.

The bucket already says which backups exist and whose they are: each checkpoint has its cluster's ID. The compactor needs only the URLs.

| Source of the URLs | Fails when |
|---|---|
| The registered tasks | The last task of a URL is removed |
| A configured list | Nobody has set it. Alone, it would end the locks of every 0.6.0 user's removed tasks at the upgrade. |
| The metadata | It is lost, which is this bug |
| The compactor's disk | The compactor is replaced, which the manual permits at any time |

**The compactor uses all of them.** The remembered URLs are a set that only grows, so the metadata and the disks are merged by union, and need no
version or deletion rule. That replaces one record for each incarnation and the rule that deleted it. Entries of `/locked-tasks` are read as further URLs.
The list `maintenance.storage_urls` covers the loss of both copies, and tasks that were removed before any compactor saw them.

Every hour, the elected compactor lists the tasks of each URL that has a default lock. It runs a pass for a name with an incarnation that has
snapshot objects and this cluster's ID.

- **A missing, damaged or rebuilt checkpoint counts as this cluster's.** Otherwise one delete marker would let all of a backup's locks run out. The cost is that another
  cluster's damaged backup in the same URL stays locked until `backup delete`.
- **A pass covers the whole task name,** as before, because a child needs ancestors that other clusters wrote.
- **A failure raises the maintenance alert only for a configured URL.** A remembered bucket may be gone for good. It then costs one request and one warning an hour.

The cost does not depend on the number of nodes: one metadata read every 30 s for each compactor, and for each URL one listing and a few reads for each removed incarnation every hour.

If no compactor ever runs again, the objects of its last 6 hours keep only their default lock. No design can extend a lock without a process, so the manual says to set the period one day longer.

`BucketRecoveryIT` loses each copy in turn, and checks a record of 0.6.0, a configured URL and another cluster's backup.
