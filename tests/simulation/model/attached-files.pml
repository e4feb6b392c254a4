/*
 * One Raft entry that names a file, in a group of three. See journal/files-outside-the-log.md.
 *
 * A staged file can vanish at any time: by expiry, a restart or a power loss. A link in the log's
 * directory survives a power loss only once it is synced. One disk can be replaced, after which
 * the replica does not vote until it has caught up. Downloads and appends can fail or be delayed.
 *
 * Safety: a replica applies the entry only with its file, and a leader has the files of its log.
 * Convergence: once the entry is committed, an intact voter has the file, and so has every leader.
 */
#define N 3
#define self _pid

bool isStaged[N];
bool isLinked[N];
bool isLinkSynced[N];
bool isLogged[N];     /* The record is synced, and is acknowledged. */
bool isInMemory[N];   /* Admitted or proposed, but not yet written. It can be applied already. */
bool isRejoining[N];
byte leader = 0;
bool isProposed, isCommitted, hasLostDisk;

#define COUNT(flags) (flags[0] + flags[1] + flags[2])
#define HAS_ENTRY(node) (isLogged[node] || isInMemory[node])
#define GRANTS_VOTE(voter) (!isRejoining[voter] && (isLogged[self] || !isLogged[voter]))

inline restartNode() {
  isStaged[self] = false;
  isInMemory[self] = false;
  isLinked[self] = isLinkSynced[self];
  if :: leader == self -> leader = N :: else fi
}

active [N] proctype Replica() {
end:
  do
  /* The builder, which need not be a replica, offers the file. */
  :: atomic { !isProposed -> isStaged[self] = true }
  :: atomic { isStaged[self] -> isStaged[self] = false }
  :: atomic {
       leader == self && !isProposed && isStaged[self] && COUNT(isStaged) >= 2 ->
       isProposed = true; isInMemory[self] = true
     }
  /* AttachmentGate downloads from the leader, and admits the entry only with the file. */
  :: atomic {
       leader < N && HAS_ENTRY(leader) && (isStaged[leader] || isLinked[leader]) ->
       isStaged[self] = true
     }
  :: atomic {
       leader < N && HAS_ENTRY(leader) && !HAS_ENTRY(self) && (isStaged[self] || isLinked[self]) ->
       isInMemory[self] = true
     }
  /* AttachmentFiles links and syncs before the record is written or the entry is applied. */
  :: atomic { isInMemory[self] && isStaged[self] -> isLinked[self] = true }
  :: atomic { isLinked[self] -> isLinkSynced[self] = true }
  :: atomic {
       isInMemory[self] && isLinkSynced[self] -> isLogged[self] = true; isInMemory[self] = false
     }
  :: atomic { leader == self && HAS_ENTRY(self) && COUNT(isLogged) >= 2 -> isCommitted = true }
  /* A replay after a restart finds the file without any other node. */
  :: atomic { isCommitted && isLogged[self] -> assert(isLinked[self]) }
  /* A leader without the entry overwrites it. The link stays until the log's prefix is deleted. */
  :: atomic {
       leader < N && !HAS_ENTRY(leader) && HAS_ENTRY(self) ->
       assert(!isCommitted); isLogged[self] = false; isInMemory[self] = false
     }
  /* A power loss, or a restart because a claimed file has expired. */
  :: atomic { restartNode() }
  :: atomic {
       !hasLostDisk -> hasLostDisk = true; isRejoining[self] = true;
       isLogged[self] = false; isLinkSynced[self] = false; restartNode()
     }
  :: atomic {
       isRejoining[self] && leader < N && (isLogged[self] || !HAS_ENTRY(leader)) ->
       isRejoining[self] = false
     }
  :: atomic {
       leader != self && !isRejoining[self] && !isInMemory[self] && COUNT(isInMemory) == 0 &&
       GRANTS_VOTE(0) + GRANTS_VOTE(1) + GRANTS_VOTE(2) >= 2 ->
       leader = self;
       assert(!isCommitted || isLinkSynced[self])
     }
  :: atomic { isCommitted -> assert(COUNT(isLinkSynced) >= 2 - hasLostDisk) }
  od
}
