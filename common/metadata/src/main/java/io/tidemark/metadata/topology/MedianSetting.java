package io.tidemark.metadata.topology;

import java.util.Collection;
import java.util.Optional;

/**
 * A limit that each node publishes in its member record. A task's failure is final, so the median
 * of all nodes decides it, and never one node's configuration.
 */
public enum MedianSetting {
  MAX_BACKLOG_BYTES("max_backlog_bytes"),

  /** A node keeps a value below the median, because its disk may be smaller. */
  DISK_RESERVE_BYTES("disk_reserve_bytes");

  /** A label, because processes of the first protocol version reject a record with a new field. */
  private final String label;

  MedianSetting(String label) {
    this.label = label;
  }

  public String getLabel() {
    return label;
  }

  /**
   * Returns the upper median. A node without the label, such as a sidecar, counts as having no
   * limit.
   */
  public long computeMedian(Collection<Member> nodes) {
    return nodes.stream()
        .mapToLong(this::getValue)
        .sorted()
        .skip(nodes.size() / 2)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns a message if {@code median} applies instead of the value of {@code node}. */
  public Optional<String> describeOverride(Member node, long median) {
    long value = getValue(node);
    boolean isOverridden = this == DISK_RESERVE_BYTES ? value > median : value != median;
    return isOverridden && Math.max(value, median) != Long.MAX_VALUE
        ? Optional.of(
            "store.%s is %d, but the median of all nodes, %d, decides when a task fails"
                .formatted(label, value, median))
        : Optional.empty();
  }

  private long getValue(Member node) {
    String value = node.labels().get(label);
    return value == null ? Long.MAX_VALUE : Long.parseLong(value);
  }
}
