package io.tidemark.cli.node;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import io.tidemark.api.proto.FleetStatus;
import io.tidemark.api.proto.NodeStatus;
import io.tidemark.cli.command.TextTable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The output of {@code node list} and {@code node wait}. */
record FleetDocument(
    List<Node> nodes, List<UnsettledGroup> unsettledGroups, List<ServerFault> serverFaults) {
  record Node(
      String name,
      String state,
      String address,
      String host,
      @Nullable String zone,
      int replicaCount,
      int leaderCount,
      int ledRegionCount,
      @Nullable String replicaFailure,
      @Nullable String slowness,
      List<String> failingLinks,
      List<String> overriddenSettings) {
    static Node fromMessage(NodeStatus node) {
      return new Node(
          node.getName(),
          Ascii.toLowerCase(node.getState().name()),
          node.getAddress(),
          node.getHost(),
          Strings.emptyToNull(node.getZone()),
          node.getReplicaCount(),
          node.getLeaderCount(),
          node.getLedRegionCount(),
          Strings.emptyToNull(node.getReplicaFailure()),
          Strings.emptyToNull(node.getIneligibilityReason()),
          node.getFailingLinksList(),
          node.getOverriddenSettingsList());
    }
  }

  record UnsettledGroup(int group, String reason) {
    String formatText() {
      return "Group %d: %s".formatted(group, reason);
    }
  }

  /** A fault of a placement server or coordinator. */
  record ServerFault(String server, String reason) {}

  /** {@code serverFaults} are by server name. */
  static FleetDocument fromMessage(FleetStatus status, Map<String, String> serverFaults) {
    return new FleetDocument(
        status.getNodesList().stream().map(Node::fromMessage).toList(),
        listGroups(status.getUnsettledGroupsMap()),
        serverFaults.entrySet().stream()
            .sorted(Map.Entry.comparingByKey())
            .map(entry -> new ServerFault(entry.getKey(), entry.getValue()))
            .toList());
  }

  /** Converts {@code reasons}, which are by group ID, to a list in that order. */
  static List<UnsettledGroup> listGroups(Map<Integer, String> reasons) {
    return reasons.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .map(entry -> new UnsettledGroup(entry.getKey(), entry.getValue()))
        .toList();
  }

  String formatText() {
    var table =
        new TextTable(
            "NAME", "STATE", "ADDRESS", "HOST", "ZONE", "REPLICAS", "LEADERS", "LED REGIONS");
    for (Node node : nodes) {
      table.addRow(
          node.name(),
          node.state(),
          node.address(),
          node.host(),
          node.zone(),
          node.replicaCount(),
          node.leaderCount(),
          node.ledRegionCount());
    }
    var text = new StringBuilder(table.toString());
    for (Node node : nodes) {
      Streams.concat(
              Stream.of(node.replicaFailure(), node.slowness()),
              node.failingLinks().stream(),
              node.overriddenSettings().stream())
          .filter(Objects::nonNull)
          .forEach(problem -> text.append("\nNode %s: %s".formatted(node.name(), problem)));
    }
    for (UnsettledGroup group : unsettledGroups) {
      text.append('\n').append(group.formatText());
    }
    for (ServerFault fault : serverFaults) {
      text.append("\nServer %s: %s".formatted(fault.server(), fault.reason()));
    }
    return text.toString();
  }
}
