# One missing manifest stopped retention for good

A model that tested the restore tools deleted the manifest of an old compacted log. `earliest_ts` never passed that log, nothing later expired, and `backup check` exited 3 without end.

Retention reads the modification time of each manifest in order, and failed at the missing one. Such a log now has no age of its own: it expires when a later log has aged,
which bounds its age from below. It can thus stay one interval longer, and never expires early. `RetentionTest.logWithoutAManifestExpiresWithTheNextOne` shows it.
