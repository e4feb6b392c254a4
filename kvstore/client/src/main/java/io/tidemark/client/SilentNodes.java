package io.tidemark.client;

import io.tidemark.api.proto.NodeAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * The nodes that have failed to answer an operation, and have not answered a probe since. A search
 * for a leader skips them, because each try would cost the attempt timeout. Thread-safe; no method
 * blocks.
 */
final class SilentNodes {
  private final Function<NodeAddress, Future<?>> probeSender;

  /** Each node has one probe, so a long outage causes no traffic but the reconnections. */
  private final Map<NodeAddress, Future<?>> probesByNode = new ConcurrentHashMap<>();

  SilentNodes(Function<NodeAddress, Future<?>> probeSender) {
    this.probeSender = probeSender;
  }

  void recordSilence(NodeAddress node) {
    probesByNode.compute(
        node, (_, probe) -> probe == null || probe.isDone() ? probeSender.apply(node) : probe);
  }

  /** Also repeats a probe that has failed. */
  boolean isSilent(NodeAddress node) {
    return probesByNode.computeIfPresent(
            node,
            (_, probe) ->
                switch (probe.state()) {
                  case RUNNING -> probe;
                  case SUCCESS -> null;
                  case FAILED, CANCELLED -> probeSender.apply(node);
                })
        != null;
  }
}
