# Fixed timeouts stalled an etcd backup for good

A model that tested the connectors stopped a backup while etcd took 50 MB, and started it on a link of 5 Mbit/s. Nothing was published after
300 s, and the link had carried 593 MB. A model that read the code found the same mistake in the count of all keys, which had 10 s.

**Cause.** etcd sends up to 1,000 revisions as one message. The watch discarded it after 60 s, and asked for the same again. The fingerprint of the
last mapped revision needs one revision, but downloaded all of them in three processes.

**Fix.** `GrowingTimeout` doubles the timeouts of the watch, the count and a page of one row after each expiry, up to 16 minutes. After an expiry
the watch asks for fragments, and after the next one for a whole response again. A reader counts the keys at its first read,
so the checks of a stream no longer do.

**Undone.** The fingerprint of an old revision asked for fragments at once. A model that retested this restarted the backup after 20 deletes of 10,000
short keys. One fragment of those takes etcd minutes, so a restart of 22 s had not ended after 240 s.

**Cost.** The first attempt still waits 60 s. For an hour after an expiry, a silent watch is noticed later; keepalives still end a
dead connection.

**Test.** `EtcdConnectionTest.readsABacklogInFragmentsAfterItsResponseHasTimedOut` and `doublesTheTimeoutOfAKeyCountUntilItSuffices`.
