package io.tidemark.etcd;

import com.google.common.net.HostAndPort;
import java.util.Set;

/**
 * What the process behind an endpoint reports about itself.
 *
 * @param memberIds the members that it lists for its cluster
 * @param namedMemberIds those of {@code memberIds} that advertise an endpoint of the URL, at most
 *     one for each
 */
record MemberIdentity(
    HostAndPort endpoint,
    long clusterId,
    long memberId,
    Set<Long> memberIds,
    Set<Long> namedMemberIds) {
  /** etcd's gRPC proxy forwards a member's headers, but lists only proxies, without IDs. */
  boolean isProxy() {
    return !memberIds.contains(memberId);
  }

  /** A member that starts with {@code --force-new-cluster} keeps both IDs, but lists no other. */
  boolean isInSameCluster(MemberIdentity other) {
    return clusterId == other.clusterId
        && (isProxy()
            || other.isProxy()
            || (memberIds.contains(other.memberId) && other.memberIds.contains(memberId)));
  }

  @Override
  public String toString() {
    return isProxy()
        ? "%s is a gRPC proxy for cluster ID %x".formatted(endpoint, clusterId)
        : "%s has cluster ID %x with member_count=%d"
            .formatted(endpoint, clusterId, memberIds.size());
  }
}
