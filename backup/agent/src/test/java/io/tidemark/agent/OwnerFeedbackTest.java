package io.tidemark.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.tidemark.agent.upload.RelayPeers;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.proto.AcknowledgeUploadsResponse;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.archive.BackupLayout;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.config.BackupConfig;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Sends an owner's feedback to an agent whose segments hold one record each, and are discarded. */
class OwnerFeedbackTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final GroupId GROUP = new GroupId(1);
  private static final TaskSpec SPEC = createSpec("first");
  private static final RegistryState STARTED = RegistryState.EMPTY.registerTask(SPEC);

  private final InMemoryFeed feed = new InMemoryFeed();
  private final Set<String> segmentNames = ConcurrentHashMap.newKeySet();
  private volatile RegistryState cachedRegistry = RegistryState.EMPTY;

  @AutoClose
  private final BackupAgent agent =
      new BackupAgent(
          new AgentEnvironment(
              "node-1",
              new BackupConfig(true, true, false, true, true, 1),
              feed,
              (_, _, _, _) -> {
                throw new AssertionError("no snapshot was requested");
              },
              _ -> createStore(),
              /* maxObjectBytes= */ 1,
              /* totalObjectBytes= */ 1,
              (_, _) -> {},
              new RelayPeers(
                  List::of,
                  _ -> {
                    throw new AssertionError("the node has no peers");
                  })),
          () -> cachedRegistry);

  @Test
  void runsATaskThatItsRegistryLacks() {
    feed.startLeading(GROUP);

    sendFeedback(STARTED, 0);

    await().atMost(TIMEOUT).until(() -> !segmentNames.isEmpty());
  }

  @Test
  void resumesATaskThatItsRegistryShowsAsPaused() {
    cachedRegistry = STARTED.setIntent(SPEC.incarnation(), TaskIntent.PAUSE);
    agent.reconcileTasks();
    feed.startLeading(GROUP);

    sendFeedback(cachedRegistry.setIntent(SPEC.incarnation(), TaskIntent.RUN), 0);

    await().atMost(TIMEOUT).until(() -> !segmentNames.isEmpty());
  }

  @Test
  void forwardedRecordYieldsToALaterRegistry() {
    RegistryState removed = STARTED.setIntent(SPEC.incarnation(), TaskIntent.REMOVE);
    TaskSpec successor = createSpec("second");
    var forwarded = new ForwardedTasks();
    forwarded.recordTask(STARTED.findTask(SPEC.incarnation()).orElseThrow());
    assertThat(forwarded.listLiveTasks(removed)).isEmpty();

    RegistryState restarted = removed.registerTask(successor);
    forwarded.recordTask(restarted.findTask(successor.incarnation()).orElseThrow());
    assertThat(forwarded.listLiveTasks(STARTED)).isEqualTo(restarted.listLiveTasks());
    assertThat(forwarded.listLiveTasks(RegistryState.EMPTY)).isEqualTo(restarted.listLiveTasks());
  }

  @Test
  void backlogThatFillsTheLedgerIsUploadedOnce() {
    int recordCount = 4200;
    IntStream.range(0, recordCount).forEach(index -> feed.commitWrite(GROUP, "key" + index));
    cachedRegistry = STARTED;
    sendFeedback(STARTED, 0);
    feed.startLeading(GROUP);
    // The owner needs a second to find the segments.
    await()
        .atMost(TIMEOUT)
        .during(Duration.ofSeconds(1))
        .until(
            () -> {
              sendFeedback(STARTED, 0);
              return segmentNames.size() >= recordCount;
            });
    int uploadedCount = segmentNames.size();

    sendFeedback(STARTED, recordCount);

    await().atMost(TIMEOUT).until(() -> segmentNames.size() > uploadedCount);
    assertThat(segmentNames.stream().map(BackupLayout::findSegmentRun).distinct()).hasSize(1);
  }

  private void sendFeedback(RegistryState ownerRegistry, long recordedOffset) {
    byte[] taskRecord =
        DocumentCodec.encodeDocument(
            "task", ownerRegistry.findTask(SPEC.incarnation()).orElseThrow());
    var feedback =
        UploadFeedback.newBuilder()
            .setIncarnation(SPEC.incarnation().value())
            .putRecordedOffsets(GROUP.value(), recordedOffset)
            .setTaskRecord(ByteString.copyFrom(taskRecord));
    ((AgentService) agent.createService())
        .acknowledgeUploads(
            feedback.build(),
            new StreamObserver<AcknowledgeUploadsResponse>() {
              @Override
              public void onNext(AcknowledgeUploadsResponse response) {}

              @Override
              public void onError(Throwable failure) {
                throw new AssertionError("the agent refused the feedback", failure);
              }

              @Override
              public void onCompleted() {}
            });
  }

  private ObjectStore createStore() {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          if (method.getName().equals("putImmutable")) {
            segmentNames.add((String) arguments[0]);
          }
          return method.getReturnType() == boolean.class ? false : null;
        });
  }

  private static TaskSpec createSpec(String incarnation) {
    return new TaskSpec(
        new TaskName("ledger"),
        new IncarnationId(incarnation),
        "file:///unused",
        1,
        KeyRanges.ALL,
        Duration.ofMillis(50));
  }
}
