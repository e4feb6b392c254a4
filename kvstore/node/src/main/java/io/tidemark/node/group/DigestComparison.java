package io.tidemark.node.group;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;

/** What the digests of its peers, for one Raft entry, say about a replica. */
enum DigestComparison {
  /** No peer has a different digest. */
  MATCHING,

  /** Digests differ, but nothing shows that this replica is the wrong one. */
  DISPUTED,

  /** A majority of the group, and at least two peers, agree on a different digest. */
  OUTVOTED;

  static DigestComparison compareHashes(long localHash, List<Long> peerHashes, int memberCount) {
    Multiset<Long> otherHashes = HashMultiset.create(peerHashes);
    otherHashes.elementSet().remove(localHash);
    int quorum = Math.max(2, memberCount / 2 + 1);
    if (otherHashes.entrySet().stream().anyMatch(entry -> entry.getCount() >= quorum)) {
      return OUTVOTED;
    }
    return otherHashes.isEmpty() ? MATCHING : DISPUTED;
  }
}
