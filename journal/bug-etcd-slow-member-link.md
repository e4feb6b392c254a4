# A slow link to one etcd member held the backup back without bound

Found by a model that tested the connectors. The link to the first of three members carried half the write rate, and the lag reached 114 s in
two minutes.

**Cause.** A reader stays on one member while any event arrives, and that member had applied every revision.

**Fix.** `ReaderPace` notices a backlog that grows for 10 s while the reader mostly waits. The client moves to the next member, and the sidecar
replaces the reader between two batches, through `CommitReader.shouldReopen`. The lag of the case peaked at 18 s.

A model that retested this made the other members slower still, and the reader stayed on one of them once the writes had stopped. For an hour after
a switch, a period of mostly waiting therefore suffices for the next.

**Rejected.** Throwing from the reader discards the unsealed segment, so a backup whose members are all slow would never finish one. Switching
within the reader would bypass the check of the history that follows each new connection.

**Cost.** A switch discards the prefetched revisions, so the period doubles each time. Trying a slower member delays a catch-up.

**Test.** `ReaderPaceTest` and `EtcdConnectionTest.readerThatMostlyWaitsMovesTheClientToTheNextMember`.
