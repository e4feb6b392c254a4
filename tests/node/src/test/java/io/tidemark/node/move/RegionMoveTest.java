package io.tidemark.node.move;

import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.MoveRegionRequest;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.client.CommitResult;
import io.tidemark.client.Transaction;
import io.tidemark.engine.proto.BeginMove;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.engine.proto.ReleaseRegion;
import io.tidemark.node.InProcessCluster;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.peer.PeerLeaderCaller;
import io.tidemark.node.proto.ImportPageRequest;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.runtime.rpc.RpcErrors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegionMoveTest {
  private static final GroupId SOURCE = new GroupId(1);
  private static final GroupId TARGET = new GroupId(2);

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @Test
  void keepsWritesThatCommitDuringPrecopy() {
    Key regionKey = createRegion("a/");
    Map<Key, ByteString> expected = createValues("a/old", 400, 10_000);
    cluster.putValues(expected);

    var move = CompletableFuture.runAsync(() -> cluster.getAdmin().moveRegion(regionKey, TARGET));
    for (int round = 0; !move.isDone(); round++) {
      Map<Key, ByteString> values = createValues("a/new" + round, 3, 10);
      cluster.putValues(values);
      expected.putAll(values);
    }
    move.join();

    assertThat(cluster.getAdmin().findRegion(regionKey).group()).isEqualTo(TARGET);
    assertThat(cluster.scanPrefix("a/")).isEqualTo(expected);
  }

  @Test
  void sendsLargeRegionAsFilesThatTheLogAndTheTablesShare() throws IOException {
    Key regionKey = createRegion("a0/");
    Map<Key, ByteString> expected = new HashMap<>();
    var random = new Random(1);
    for (int index = 0; index < 20; index++) {
      byte[] value = new byte[700_000];
      random.nextBytes(value);
      Map<Key, ByteString> values = Map.of(Key.ofUtf8("a0/" + index), ByteString.copyFrom(value));
      cluster.putValues(values);
      expected.putAll(values);
    }
    cluster.awaitLeaderReplica(SOURCE).getStore().flushMemtables(); // For an exact size estimate.

    cluster.getAdmin().moveRegion(regionKey, TARGET);

    assertThat(cluster.getAdmin().findRegion(regionKey).group()).isEqualTo(TARGET);
    assertThat(cluster.scanPrefix("a0/")).isEqualTo(expected);
    try (Stream<Path> paths =
        Files.walk(cluster.getDataDirectory(cluster.awaitLeader(TARGET)).resolve("raft"))) {
      assertThat(paths.filter(path -> path.toString().endsWith(".attachment")))
          .anySatisfy(path -> assertThat(Files.getAttribute(path, "unix:nlink")).isNotEqualTo(1));
    }
  }

  @Test
  void commitsTransactionWhoseLocksHaveMoved() {
    Key regionKey = createRegion("b/");
    Map<Key, ByteString> values = createValues("b/", 5, 10);
    try (Transaction transaction = cluster.getClient().beginTransaction()) {
      values.forEach(transaction::put);
      transaction.prepare();

      cluster.getAdmin().moveRegion(regionKey, TARGET);

      assertThat(transaction.commit()).isInstanceOf(CommitResult.Committed.class);
    }
    assertThat(cluster.scanPrefix("b/")).isEqualTo(values);
  }

  @ParameterizedTest
  @CsvSource({"c/, true", "d/, false"})
  void completesMoveThatHasNoDriver(String prefix, boolean isReleased) {
    Key regionKey = createRegion(prefix);
    Map<Key, ByteString> values = createValues(prefix, 20, 10);
    cluster.putValues(values);
    var begin =
        BeginMove.newBuilder().setKey(regionKey.toByteString()).setTargetGroup(TARGET.value());
    if (isReleased) {
      begin.setReleaseTs(cluster.getClient().fetchTimestamp());
    }
    HostedGroup source = cluster.awaitLeaderReplica(SOURCE);

    // This is the state that a leader leaves if it crashes immediately after the command.
    source.executeCommand(Command.newBuilder().setBeginMove(begin), ProposalPriority.IMMEDIATE);

    waitUpToTimeout().until(() -> source.getStore().listOutgoingMoves().isEmpty());
    assertThat(cluster.getAdmin().findRegion(regionKey).group()).isEqualTo(TARGET);
    assertThat(cluster.scanPrefix(prefix)).isEqualTo(values);
  }

  @Test
  void resendsRegionWhoseTargetHasLostThePrecopy() {
    Key regionKey = createRegion("c0/");
    Map<Key, ByteString> values = createValues("c0/", 20, 10);
    cluster.putValues(values);
    long timestamp = cluster.getClient().fetchTimestamp();
    var begin =
        BeginMove.newBuilder()
            .setKey(regionKey.toByteString())
            .setTargetGroup(TARGET.value())
            .setMinSequence(timestamp);
    var release = ReleaseRegion.newBuilder().setSequence(timestamp).setReleaseTs(timestamp);
    HostedGroup source = cluster.awaitLeaderReplica(SOURCE);

    // One entry, so that no driver sends the pre-copy in between.
    source.executeCommands(
        List.of(
            Command.newBuilder().setBeginMove(begin).build(),
            Command.newBuilder().setReleaseRegion(release).build()),
        ProposalPriority.IMMEDIATE);

    waitUpToTimeout().until(() -> source.getStore().listOutgoingMoves().isEmpty());
    assertThat(cluster.getAdmin().findRegion(regionKey).group()).isEqualTo(TARGET);
    assertThat(cluster.scanPrefix("c0/")).isEqualTo(values);
  }

  @Test
  void keepsRegionThatReturnsBeforeItsSourceHasErasedIt() {
    Key regionKey = createRegion("d0/");
    Map<Key, ByteString> values = createValues("d0/", 20, 10);
    cluster.putValues(values);

    for (GroupId group : List.of(TARGET, SOURCE, TARGET, SOURCE)) {
      cluster.getAdmin().moveRegion(regionKey, group);
    }

    for (GroupId group : List.of(SOURCE, TARGET)) {
      waitUpToTimeout()
          .until(() -> cluster.awaitLeaderReplica(group).getStore().listOutgoingMoves().isEmpty());
    }
    assertThat(cluster.getAdmin().findRegion(regionKey).group()).isEqualTo(SOURCE);
    assertThat(cluster.scanPrefix("d0/")).isEqualTo(values);
  }

  @Test
  void failsRetryablyWhenNodeStopsDuringMove() {
    Key regionKey = createRegion("e0/");
    var caller =
        new PeerLeaderCaller(
            StoreMetadata.of(cluster.getMetadata()).getGroupTable(), cluster::getChannel);
    var mover =
        new RegionMover(
            new MoveTargetClient(caller, InProcessCluster.TIMEOUT),
            cluster.getNode("node-1").getFileStager(),
            () -> {
              throw new TidemarkException("the client is closed");
            },
            cluster.getConfig().store().fileMoveBytes());
    HostedGroup source = cluster.awaitLeaderReplica(SOURCE);

    mover.close();

    assertThatThrownBy(() -> mover.moveRegion(source, regionKey, TARGET))
        .isInstanceOf(UnavailableException.class)
        .hasMessage("the node is stopping");
    assertThat(source.getStore().listOutgoingMoves()).isEmpty();
  }

  @Test
  void givesAPageMoreTimeOnASlowLink() {
    Duration transferTime = Duration.ofMillis(1500);
    var timedOutCount = new AtomicInteger();
    // Every page needs transferTime, and an empty request needs none.
    var slowLink =
        new ClientInterceptor() {
          @Override
          public <Q, R> ClientCall<Q, R> interceptCall(
              MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
              @Override
              public void sendMessage(Q message) {
                Duration timeout =
                    Duration.ofNanos(options.getDeadline().timeRemaining(TimeUnit.NANOSECONDS));
                if (((ImportPageRequest) message).hasPage()
                    && timeout.compareTo(transferTime) < 0) {
                  timedOutCount.incrementAndGet();
                  throw Status.DEADLINE_EXCEEDED.asRuntimeException();
                }
                super.sendMessage(message);
              }
            };
          }
        };
    var caller =
        new PeerLeaderCaller(
            StoreMetadata.of(cluster.getMetadata()).getGroupTable(),
            node -> ClientInterceptors.intercept(cluster.getChannel(node), slowLink));

    new MoveTargetClient(caller, Duration.ofMillis(100))
        .importPage(TARGET, MovePage.newBuilder().setSourceGroup(99).build());

    assertThat(timedOutCount).hasPositiveValue();
  }

  @Test
  void refusesUnknownTarget() {
    Key regionKey = createRegion("e/");

    assertThatThrownBy(() -> cluster.getAdmin().moveRegion(regionKey, new GroupId(99)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("group 99 does not exist");
    assertThat(cluster.getAdmin().findRegion(regionKey).group()).isEqualTo(SOURCE);
  }

  @Test
  void keepsServingRegionWhoseTargetIsUnavailable() {
    Key regionKey = createRegion("f/");
    GroupTable table =
        StoreMetadata.of(cluster.getMetadata())
            .getGroupTable()
            .updateValue(current -> current.withNewGroup(List.of("stopped-node"), "stopped-node"));
    var request =
        MoveRegionRequest.newBuilder()
            .setGroup(SOURCE.value())
            .setKey(regionKey.toByteString())
            .setTargetGroup(table.groups().getLast().group().value())
            .build();
    var stub = NodeAdminGrpc.newBlockingStub(cluster.getChannel(cluster.awaitLeader(SOURCE)));

    assertThatThrownBy(() -> RpcErrors.call(() -> stub.moveRegion(request)))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("stopped-node");
    assertThat(cluster.getAdmin().findRegion(regionKey).group()).isEqualTo(SOURCE);
    cluster.putValues(createValues("f/", 1, 10));
  }

  /** Gives {@code prefix} a region of its own, and returns the start key. */
  private static Key createRegion(String prefix) {
    KeyRange range = KeyRange.ofPrefix(Key.ofUtf8(prefix));
    cluster.getAdmin().splitRegion(range.startKey());
    cluster.getAdmin().splitRegion(range.endKey());
    return range.startKey();
  }
}
