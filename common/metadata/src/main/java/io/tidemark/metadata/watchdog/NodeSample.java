package io.tidemark.metadata.watchdog;

import static java.util.Comparator.comparingInt;

import com.google.common.hash.Hashing;
import io.tidemark.metadata.topology.Member;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.ClockProbe;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Calls a few nodes that stand for all. Every server chooses the same ones. */
public final class NodeSample {
  private static final int SAMPLE_SIZE = 9;
  public static final Duration TIMEOUT = Duration.ofSeconds(1);

  private NodeSample() {}

  /** Returns the clock of each sampled node that answers within a second, by name. */
  public static Map<String, ClockProbe.Reading> pingNodes(
      List<Member> nodes, ChannelPool channels) {
    return pingNodes(nodes, channels, TIMEOUT);
  }

  /** Returns the clock of each sampled node that answers within {@code timeout}, by name. */
  public static Map<String, ClockProbe.Reading> pingNodes(
      List<Member> nodes, ChannelPool channels, Duration timeout) {
    Map<String, ClockProbe.Reading> readings = new ConcurrentHashMap<>();
    ConcurrentCalls.runAll(
        selectNodes(nodes),
        SAMPLE_SIZE,
        node ->
            ClockProbe.readClock(channels.getChannel(node.name(), node.address()), timeout)
                .ifPresent(reading -> readings.put(node.name(), reading)));
    return readings;
  }

  public static List<Member> selectNodes(List<Member> nodes) {
    return nodes.stream().sorted(comparingInt(NodeSample::hashName)).limit(SAMPLE_SIZE).toList();
  }

  /** Spreads the sample over machines and zones, whose nodes tend to have consecutive names. */
  private static int hashName(Member node) {
    return Hashing.murmur3_32_fixed().hashUnencodedChars(node.name()).asInt();
  }
}
