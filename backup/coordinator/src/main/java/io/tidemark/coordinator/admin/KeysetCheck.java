package io.tidemark.coordinator.admin;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.CreateKeyCheckValueRequest;
import io.tidemark.api.proto.StartTaskRequest;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.keys.KeyCheckValues;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.watchdog.NodeSample;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.rpc.RpcErrors;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this coordinator's primary key with that of the nodes. A new task permits only that key,
 * so nodes with another one could never upload.
 */
record KeysetCheck(CoordinatorContext context) {
  private static final Logger logger = LoggerFactory.getLogger(KeysetCheck.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  /**
   * Throws {@link InvalidInputException} if most of the sampled nodes that answer have another
   * primary key. A node that is down or lacks the file does not answer.
   */
  void checkPrimaryKey(Keyset keyset, IncarnationId incarnation) {
    var request =
        CreateKeyCheckValueRequest.newBuilder()
            .setKeysetPath(keyset.getFile().toString())
            .setIncarnation(incarnation.value())
            .build();
    List<Member> nodes = NodeSample.selectNodes(context.getNodes());
    Map<String, Boolean> matchesByNode = new ConcurrentHashMap<>();
    ConcurrentCalls.runAll(
        nodes,
        Math.max(1, nodes.size()),
        node -> {
          try {
            matchesByNode.put(
                node.name(),
                KeyCheckValues.matchesPrimaryKey(
                    keyset, incarnation, fetchCheckValue(node, request)));
          } catch (TidemarkException e) {
            logger.info("Cannot compare the keyset of {}: {}", node.name(), e.getMessage());
          }
        });
    List<String> differingNodes =
        matchesByNode.entrySet().stream()
            .filter(entry -> !entry.getValue())
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    if (2 * differingNodes.size() > matchesByNode.size()) {
      throw new InvalidInputException(
          "keyset %s has primary key %s on %s, but another on %s; install the same file on every server"
              .formatted(
                  keyset.getFile(), keyset.getPrimaryKeyId(), context.name(), differingNodes));
    }
  }

  /** As {@link #checkPrimaryKey}, for the key that the caller of {@code request} will permit. */
  void checkCallerKey(StartTaskRequest request) {
    var incarnation = new IncarnationId(request.getIncarnation());
    Keyset keyset =
        Encryption.load(Path.of(request.getEncryptionKeysetPath())).findKeyset().orElseThrow();
    if (!KeyCheckValues.matchesPrimaryKey(
        keyset, incarnation, request.getKeyCheckValue().toByteArray())) {
      throw new InvalidInputException(
          "keyset %s has primary key %s on %s, but another where this command runs; use the same file as the servers"
              .formatted(keyset.getFile(), keyset.getPrimaryKeyId(), context.name()));
    }
    checkPrimaryKey(keyset, incarnation);
  }

  private byte[] fetchCheckValue(Member node, CreateKeyCheckValueRequest request) {
    var stub =
        AgentGrpc.newBlockingStub(context.channels().getChannel(node.name(), node.address()))
            .withDeadlineAfter(CALL_TIMEOUT);
    return RpcErrors.call(() -> stub.createKeyCheckValue(request)).getCheckValue().toByteArray();
  }
}
