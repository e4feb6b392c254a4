# Garbage collection never ended in a versioned MinIO bucket

A model that tested the restore tools saw `deletion_pending` stay true for good. The compactor read the whole oldest snapshot once in each grace period, and deleted nothing.
A child's base snapshot was retired again in the same way, so its parent stayed pinned.

MinIO's delimited listing returns a prefix whose objects all have delete markers. The compactor took each such directory for an abandoned upload, and retired it again.
It now retires a directory only if it has an object. Thousands of empty ones can accumulate before their versions expire, so one listing finds the next object and skips
all directories before it. `GarbageCollectionTest.directoryWithoutObjectsIsNotRetiredAgain` shows it.
