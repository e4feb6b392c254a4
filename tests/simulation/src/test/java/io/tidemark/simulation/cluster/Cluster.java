package io.tidemark.simulation.cluster;

import static io.tidemark.simulation.check.Violations.checkProperty;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.GetRequest;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.engine.proto.CreateRegions;
import io.tidemark.simulation.check.CommitHistory;
import io.tidemark.simulation.environment.Environment;
import io.tidemark.simulation.environment.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The groups of a run, and the requests that reach them over the network. */
public final class Cluster {
  public static final List<String> NODES = List.of("node-0", "node-1", "node-2");

  private static final int RETRY_DELAY_MILLIS = 500;

  private final Environment environment;
  private final Network network;
  private final CommitHistory history;
  private final List<Group> groups = new ArrayList<>();

  public Cluster(Environment environment, CommitHistory history, MachineFactory machineFactory) {
    this.environment = environment;
    this.network = new Network(environment);
    this.history = history;
    int groupCount = 2 + environment.drawInt(3);
    for (int index = 0; index < groupCount; index++) {
      groups.add(
          new Group(
              new GroupId(index),
              environment,
              NODES.get(index % NODES.size()),
              NODES.get((index + 1) % NODES.size()),
              machineFactory));
    }
    // Any further groups start without regions, like groups that are added to a running cluster.
    createRegion(groups.get(0), KeyRange.ofUtf8("", "d"));
    createRegion(groups.get(1), KeyRange.ofUtf8("d", ""));
  }

  public List<Group> listGroups() {
    return groups;
  }

  public List<Replica> listReplicas() {
    return groups.stream().flatMap(group -> group.listReplicas().stream()).toList();
  }

  public List<Replica> listActingLeaders() {
    return groups.stream().flatMap(group -> group.listActingLeaders().stream()).toList();
  }

  /** Returns the group that holds {@code key}, or any group while the key is in transit. */
  Group findGroup(Key key) {
    return findHolders(key).findFirst().orElseGet(() -> environment.drawElement(groups));
  }

  /** Sends a command whose result does not matter. */
  public void sendCommand(Group group, Command.Builder command) {
    network.sendMessage(() -> proposeCommand(group, command.build(), _ -> {}));
  }

  /** Sends a command once. The callback gets empty after a timeout or a rejection. */
  public void sendCommand(
      Group group, Command.Builder command, Consumer<Optional<CommandResult>> callback) {
    network.<CommandResult>sendRequest(
        replySender -> proposeCommand(group, command.build(), replySender),
        reply -> callback.accept(reply.filter(result -> !result.hasRejection())));
  }

  /** Retries {@code operation} until the group that holds {@code key} has answered it. */
  void executeOperation(Key key, KvOperation.Builder operation, Consumer<KvResult> callback) {
    sendCommand(
        findGroup(key),
        Command.newBuilder().setKv(operation),
        reply ->
            reply
                .map(CommandResult::getKv)
                .filter(result -> result.getError().getCode() != KvError.Code.WRONG_GROUP)
                .ifPresentOrElse(
                    callback,
                    () ->
                        environment.scheduleWithin(
                            RETRY_DELAY_MILLIS, () -> executeOperation(key, operation, callback))));
  }

  /** Reads {@code key} and checks the value. Returns false if the store refused the read. */
  public boolean checkRead(Key key, long readTs) {
    var request = GetRequest.newBuilder().setKey(key.toByteString()).setReadTs(readTs);
    KvResult result =
        findGroup(key)
            .getLeaderMachine()
            .executeRead(KvOperation.newBuilder().setGet(request).build());
    if (result.hasGet()) {
      history.checkRead(
          key, readTs, result.getGet().hasValue() ? result.getGet().getValue() : null);
      environment.incrementCounter("reads");
    }
    return result.hasGet();
  }

  private void proposeCommand(Group group, Command command, Consumer<CommandResult> callback) {
    group.proposeCommand(
        command,
        result -> {
          checkResult(command, result.getKv());
          callback.accept(result);
        });
  }

  private void checkResult(Command command, KvResult result) {
    checkProperty(
        result.getError().getCode() != KvError.Code.INVALID_ARGUMENT,
        "the store refused a correct client: %s",
        result.getError().getMessage());
    if (command.getKv().hasCommit() && result.hasStatus()) {
      history.recordOutcome(command.getKv().getCommit().getStartTs(), result.getStatus());
      environment.incrementCounter("commits " + result.getStatus().getState());
    }
    if (command.getImportMovePage().hasHandoff()) {
      for (Key key : CommitHistory.KEYS) {
        checkProperty(findHolders(key).count() <= 1, "two groups hold key %s", key);
      }
    }
  }

  private Stream<Group> findHolders(Key key) {
    return groups.stream().filter(group -> group.getLeaderMachine().findRegion(key).isPresent());
  }

  private void createRegion(Group group, KeyRange range) {
    var command =
        Command.newBuilder()
            .setCreateRegions(CreateRegions.newBuilder().addRanges(range.toMessage()));
    proposeCommand(group, command.build(), _ -> {});
  }
}
