package io.tidemark.replication;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The data of each entry is its index, so a merged append of entries 2 and 3 has the data "23". */
class AppendBatcherTest {
  private static final Message SUCCESS =
      AppendEntriesResponse.newBuilder().setTerm(1).setSuccess(true).build();

  private record Call(
      String node, AppendEntriesRequest request, CompletableFuture<Message> response) {}

  private final List<Call> calls = new ArrayList<>();
  private final List<Runnable> timerTasks = new ArrayList<>();
  private final List<String> voters = new ArrayList<>(List.of("leader", "fast", "slow"));

  /** Runs no task by itself. */
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(0) {
        @Override
        public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
          timerTasks.add(task);
          return super.schedule(task, 1, TimeUnit.DAYS);
        }
      };

  private final AppendBatcher batcher =
      new AppendBatcher(
          (node, request, _) -> {
            calls.add(new Call(node, (AppendEntriesRequest) request, new CompletableFuture<>()));
            return calls.getLast().response();
          },
          () -> voters,
          timer);

  @BeforeEach
  void acknowledgeFirstEntry() {
    replicateEntry(1);
    calls.forEach(call -> call.response().complete(SUCCESS));
    calls.clear();
  }

  @AfterEach
  void stopTimer() {
    timer.shutdownNow();
  }

  @Test
  void sendsFiveEntriesToTheSlowerFollowerInOneAppend() {
    List<CompletableFuture<Message>> responses =
        IntStream.rangeClosed(2, 7).mapToObj(this::replicateEntry).toList();

    assertThat(describeCalls()).isEqualTo("fast:2 fast:3 fast:4 fast:5 fast:6 slow:23456 fast:7");
    Call merged = calls.get(5);
    assertThat(merged.request().getPrevLogIndex()).isEqualTo(1);
    assertThat(merged.request().getEntriesCount()).isEqualTo(5);
    assertThat(merged.request().getCommittedIndex()).isEqualTo(5);
    assertThat(responses).noneMatch(CompletableFuture::isDone);
    merged.response().complete(SUCCESS);
    assertThat(responses.subList(0, 5)).map(CompletableFuture::join).containsOnly(SUCCESS);
    assertThat(responses.getLast()).isNotDone();
  }

  @Test
  void sendsAnIncompleteBatchAtItsTimeoutAndFailsEveryAppendWithIt() {
    List<CompletableFuture<Message>> responses = List.of(replicateEntry(2), replicateEntry(3));

    timerTasks.getFirst().run();
    calls.getLast().response().completeExceptionally(new IOException());

    assertThat(describeCalls()).isEqualTo("fast:2 fast:3 slow:23");
    assertThat(responses).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void defersNothingUntilAnUnpacedProposalHasFinished() {
    var result = new CompletableFuture<Void>();
    replicateEntry(2);

    batcher.recordProposal(result, /* isPaced= */ false);
    replicateEntry(3);
    replicateEntry(4);
    result.complete(null);
    replicateEntry(5);

    assertThat(describeCalls()).isEqualTo("fast:2 fast:3 slow:23 fast:4 slow:4 fast:5");
  }

  @Test
  void lateProposalReachesTheOtherFollowerWhichThenCountsAsFaster() {
    var result = new CompletableFuture<Void>();
    batcher.recordProposal(result, /* isPaced= */ true);
    replicateEntry(2);
    assertThat(describeCalls()).isEqualTo("fast:2");

    timerTasks.getFirst().run();
    calls.getLast().response().complete(SUCCESS);
    result.complete(null);
    replicateEntry(3);

    assertThat(describeCalls()).isEqualTo("fast:2 slow:2 slow:3");
  }

  @Test
  void onlyAHeartbeatOvertakesDeferredAppends() {
    replicateEntry(2);

    sendAppend("slow", createAppend(3).clearEntries().clearData());
    sendAppend("slow", createAppend(3).clearEntries().setData(ByteString.EMPTY));

    assertThat(describeCalls()).isEqualTo("fast:2 slow: slow:2 slow:");
  }

  @Test
  void mergesNoAppendsAcrossAGapOrATerm() {
    sendAppend("slow", createAppend(2));
    sendAppend("slow", createAppend(4));
    sendAppend("slow", createAppend(5).setTerm(2));

    assertThat(describeCalls()).isEqualTo("slow:2 slow:4");
  }

  @Test
  void defersNothingWithoutThreeVoters() {
    voters.remove("fast");

    replicateEntry(2);

    assertThat(describeCalls()).isEqualTo("fast:2 slow:2");
  }

  /** Returns the response of the node "slow". */
  @CanIgnoreReturnValue
  private CompletableFuture<Message> replicateEntry(int index) {
    sendAppend("fast", createAppend(index));
    return sendAppend("slow", createAppend(index));
  }

  @CanIgnoreReturnValue
  private CompletableFuture<Message> sendAppend(String node, AppendEntriesRequest.Builder request) {
    return batcher.callPeer(node, request.build(), Duration.ofSeconds(1));
  }

  private static AppendEntriesRequest.Builder createAppend(int index) {
    return AppendEntriesRequest.newBuilder()
        .setGroupId("group")
        .setServerId("leader")
        .setPeerId("follower")
        .setTerm(1)
        .setPrevLogTerm(1)
        .setPrevLogIndex(index - 1)
        .setCommittedIndex(index - 1)
        .addEntries(
            EntryMeta.newBuilder().setTerm(1).setType(EntryType.ENTRY_TYPE_DATA).setDataLen(1))
        .setData(ByteString.copyFromUtf8(Integer.toString(index)));
  }

  private String describeCalls() {
    return calls.stream()
        .map(call -> call.node() + ":" + call.request().getData().toStringUtf8())
        .collect(joining(" "));
  }
}
