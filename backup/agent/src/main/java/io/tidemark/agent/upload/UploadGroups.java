package io.tidemark.agent.upload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Iterables;
import io.tidemark.metadata.topology.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Divides the nodes into upload groups, each of which uploads one object per flush. Nodes that
 * disagree about the upload groups only upload more objects.
 */
final class UploadGroups {
  // The size limit of an upload group grows with the cluster between these values. It trades PUTs
  // against the object size and the load on an uploader.
  private static final int MIN_SIZE_LIMIT = 16;
  private static final int MAX_SIZE_LIMIT = 32;
  private static final int TARGET_UPLOAD_GROUP_COUNT = 16;

  /**
   * Smaller zones share upload groups: their PUTs would cost more than the traffic between them.
   */
  static final int MIN_ZONE_SIZE = 8;

  private UploadGroups() {}

  static int computeSizeLimit(int nodeCount) {
    return Math.clamp(
        Math.ceilDiv(nodeCount, TARGET_UPLOAD_GROUP_COUNT), MIN_SIZE_LIMIT, MAX_SIZE_LIMIT);
  }

  /**
   * Returns the upload group of {@code node}, preferred uploader first; empty if it is not in
   * {@code nodes}.
   */
  static List<Member> findUploadGroup(String node, List<Member> nodes) {
    Map<String, Long> zoneSizes = nodes.stream().collect(groupingBy(Member::getZone, counting()));
    Map<String, List<Member>> pools =
        nodes.stream()
            .sorted(Comparator.comparing(Member::name))
            .collect(
                groupingBy(
                    member ->
                        zoneSizes.getOrDefault(member.getZone(), 0L) < MIN_ZONE_SIZE
                            ? ""
                            : member.getZone()));
    for (List<Member> pool : pools.values()) {
      int index = Iterables.indexOf(pool, member -> member.name().equals(node));
      if (index >= 0) {
        // Nodes with adjacent names often share a host, so an upload group takes every
        // uploadGroupCount-th one.
        int uploadGroupCount = Math.ceilDiv(pool.size(), computeSizeLimit(nodes.size()));
        int firstIndex = index % uploadGroupCount;
        List<Member> uploadGroup = new ArrayList<>();
        for (int member = firstIndex; member < pool.size(); member += uploadGroupCount) {
          uploadGroup.add(pool.get(member));
        }
        // Spreads the uploaders of different upload groups over the hosts too.
        Collections.rotate(uploadGroup, -firstIndex);
        return uploadGroup;
      }
    }
    return List.of();
  }
}
