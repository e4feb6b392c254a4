package io.tidemark.node.kv;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.stub.ServerCallStreamObserver;
import io.tidemark.api.proto.GetResponse;
import io.tidemark.api.proto.KvResponseBatch;
import io.tidemark.api.proto.KvResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KvSessionTest {
  private final FakeCall call = new FakeCall();
  private final AtomicLong totalUnsentBytes = new AtomicLong();
  private final KvSession session = new KvSession(call, totalUnsentBytes);

  @BeforeEach
  void startSession() {
    session.startReceiving();
  }

  @Test
  void stopsReceivingAtLimitOfUnansweredOperations() {
    session.recordRequests(KvSession.MAX_UNANSWERED_OPERATIONS);
    assertThat(call.requestedCount).isEqualTo(1);

    sendResults(1);
    assertThat(call.requestedCount).isEqualTo(2);
  }

  @Test
  void stopsReceivingAndReadingWhileClientDoesNotRead() {
    var largeResult =
        KvResult.newBuilder()
            .setGet(GetResponse.newBuilder().setValue(ByteString.copyFrom(new byte[1 << 20])))
            .build();
    call.isReady = false;
    session.recordRequests(100);

    session.addResults(Collections.nCopies(64, largeResult));
    assertThat(call.resultCounts).hasSize(64).containsOnly(1);
    assertThat(session.canAcceptReadResult()).isFalse();
    assertThat(call.requestedCount).isEqualTo(1);

    call.isReady = true;
    call.readyHandler.run();
    assertThat(session.canAcceptReadResult()).isTrue();
    assertThat(call.requestedCount).isEqualTo(2);
  }

  @Test
  void stalledClientsShareOneBudgetAndLeaveRoomForOthers() {
    var largeResult =
        KvResult.newBuilder()
            .setGet(GetResponse.newBuilder().setValue(ByteString.copyFrom(new byte[1 << 20])))
            .build();
    long sessionCount = 2 * Runtime.getRuntime().maxMemory() / KvSession.MAX_UNSENT_BYTES;
    List<KvSession> stalledSessions = new ArrayList<>();
    long acceptedBytes = 0;
    for (int index = 0; index < sessionCount; index++) {
      var stalledCall = new FakeCall();
      stalledCall.isReady = false;
      var stalled = new KvSession(stalledCall, totalUnsentBytes);
      stalledSessions.add(stalled);
      while (stalled.canAcceptReadResult()) {
        stalled.addResult(largeResult);
        acceptedBytes += largeResult.getSerializedSize();
      }
    }

    assertThat(acceptedBytes).isLessThan(Runtime.getRuntime().maxMemory() / 2);
    assertThat(session.canAcceptReadResult()).isTrue();
    stalledSessions.forEach(KvSession::cancelSession);
    assertThat(totalUnsentBytes).hasValue(0);
  }

  @Test
  void completesCallAfterLastResult() {
    session.recordRequests(3);
    session.finishRequests();
    sendResults(2);
    assertThat(call.isCompleted).isFalse();

    sendResults(1);
    assertThat(call.resultCounts).containsExactly(2, 1);
    assertThat(call.isCompleted).isTrue();
  }

  @Test
  void discardsResultsAfterCancellation() {
    session.recordRequests(1);
    session.cancelSession();
    sendResults(1);

    assertThat(call.resultCounts).isEmpty();
  }

  private void sendResults(int count) {
    session.addResults(Collections.nCopies(count, KvResult.getDefaultInstance()));
    session.flushResults();
  }

  private static final class FakeCall extends ServerCallStreamObserver<KvResponseBatch> {
    final List<Integer> resultCounts = new ArrayList<>();
    Runnable readyHandler;
    int requestedCount;
    boolean isReady = true;
    boolean isCompleted;

    @Override
    public void onNext(KvResponseBatch response) {
      resultCounts.add(response.getResultsCount());
    }

    @Override
    public void onCompleted() {
      isCompleted = true;
    }

    @Override
    public void onError(Throwable failure) {
      throw new AssertionError(failure);
    }

    @Override
    public boolean isReady() {
      return isReady;
    }

    @Override
    public void setOnReadyHandler(Runnable handler) {
      readyHandler = handler;
    }

    @Override
    public void request(int count) {
      requestedCount += count;
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public void setOnCancelHandler(Runnable handler) {}

    @Override
    public void setOnCloseHandler(Runnable handler) {}

    @Override
    public void disableAutoRequest() {}

    @Override
    public void disableAutoInboundFlowControl() {}

    @Override
    public void setCompression(String compression) {}

    @Override
    public void setMessageCompression(boolean enable) {}
  }
}
