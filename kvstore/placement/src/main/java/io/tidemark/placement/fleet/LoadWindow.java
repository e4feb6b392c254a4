package io.tidemark.placement.fleet;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the nodes measured in a few seconds.
 *
 * @param availableNodes the nodes that may be given more load
 * @param overloadedNodes the nodes from which a leadership was taken lately
 * @param wakeupDelays by node, how late its sleeping threads wake
 */
record LoadWindow(
    Map<GroupId, Group> groups,
    Set<String> availableNodes,
    Set<String> overloadedNodes,
    Map<String, Duration> wakeupDelays) {
  /**
   * The load of one group, as its leader measured it.
   *
   * @param entryLatency the mean time from proposing a Raft entry until it is applied
   * @param sampledKeys a uniform sample of the written keys
   */
  record Group(
      String leader, double writesPerSecond, Duration entryLatency, List<Key> sampledKeys) {}
}
