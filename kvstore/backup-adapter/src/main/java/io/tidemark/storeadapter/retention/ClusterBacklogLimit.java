package io.tidemark.storeadapter.retention;

import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.runtime.config.StoreConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The backlog limit that every node enforces: the median of the nodes' {@code
 * store.max_backlog_bytes}. A task's failure is final, so one node's configuration must not cause
 * it. Thread-safe.
 */
public record ClusterBacklogLimit(Membership membership) {
  /** A label, because processes of the first protocol version reject a record with a new field. */
  private static final String LABEL = "max_backlog_bytes";

  /** Returns {@code labels} with the configured limit, for the node's member record. */
  public static Map<String, String> addLabel(Map<String, String> labels, StoreConfig config) {
    Map<String, String> newLabels = new HashMap<>(labels);
    newLabels.put(LABEL, Long.toString(config.maxBacklogBytes()));
    return newLabels;
  }

  /** Uses the cached member records, which may be incomplete. */
  long getCachedLimitBytes() {
    return computeLimitBytes(membership.getCachedMembers(MemberRole.NODE));
  }

  long readLimitBytes() {
    return computeLimitBytes(membership.readMembers(MemberRole.NODE));
  }

  /**
   * Returns the upper median. A node of release 0.4.0 has no label and enforces its own value, so
   * it counts as having no limit.
   */
  static long computeLimitBytes(List<Member> nodes) {
    return nodes.stream()
        .map(node -> node.labels().get(LABEL))
        .mapToLong(value -> value == null ? Long.MAX_VALUE : Long.parseLong(value))
        .sorted()
        .skip(nodes.size() / 2)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }
}
