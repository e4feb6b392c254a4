# Running processes kept their cached metadata after an old disk

A model found this by reading, while it grouped the known bugs by cause. The test below reproduced it.

## How it showed

A single metadata server returned on an old disk while the other processes kept running. Its zxids were lower than those that they had
seen, so their caches ignored every later write. By reading, a node would then neither register a lost task again nor run a new one.

## Cause

A cache never went back to a lower `mzxid`, which is what protects it from a late notification or a lagging follower.

## Fix

A read that is older than the cache has two explanations: a deposed ZooKeeper leader answered it, or the metadata has gone back. A
quorum's check of the znode's version tells them apart, and only the second replaces the cache. Clearing the cache with each new session
was simpler, but a new session can start on a lagging follower.

## Cost

One more request for such a read. A process notices the loss at its next read of the document; nodes read the registry every 30 s.

## Test

`IdentityTest.cacheFollowsMetadataThatHasReturnedOnAnOldDisk`.
