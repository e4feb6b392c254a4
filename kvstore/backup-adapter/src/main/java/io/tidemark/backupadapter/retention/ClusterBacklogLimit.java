package io.tidemark.backupadapter.retention;

import static io.tidemark.metadata.topology.MedianSetting.DISK_RESERVE_BYTES;
import static io.tidemark.metadata.topology.MedianSetting.MAX_BACKLOG_BYTES;

import io.tidemark.metadata.topology.MedianSetting;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.runtime.ServerContext;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/** Publishes a node's value of each {@link MedianSetting}, and reads the medians. Thread-safe. */
public record ClusterBacklogLimit(Membership membership) {
  /** Returns {@code labels} with the node's limits, for its member record. */
  public static Map<String, String> addLabels(Map<String, String> labels, ServerContext context) {
    Map<String, String> newLabels = new HashMap<>(labels);
    newLabels.put(
        MAX_BACKLOG_BYTES.getLabel(), Long.toString(context.getConfig().store().maxBacklogBytes()));
    newLabels.put(
        DISK_RESERVE_BYTES.getLabel(), Long.toString(context.getDiskReserve().reserveBytes()));
    return newLabels;
  }

  /**
   * Returns the median of {@code setting}. The cached member records may be incomplete and a
   * failure is final, so a limit for which {@code isExceeded} holds is read again without them.
   */
  long findLimitBytes(MedianSetting setting, LongPredicate isExceeded) {
    long cachedBytes = setting.computeMedian(membership.getCachedMembers(MemberRole.NODE));
    return isExceeded.test(cachedBytes)
        ? setting.computeMedian(membership.readMembers(MemberRole.NODE))
        : cachedBytes;
  }
}
