package io.tidemark.etcd;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.etcd.proto.WatchCreateRequest;
import io.tidemark.etcd.proto.WatchRequest;
import io.tidemark.etcd.proto.WatchResponse;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Reads commits from a watch of all keys. Every revision has an event there, so the reader is
 * complete up to a revision exactly when it has received that revision. It uses no progress
 * notification, which can overtake events (etcd issue 15220).
 */
final class WatchReader implements CommitReader {
  private final EtcdClient client;
  private final SourceWatermark after;
  private final RevisionAssembler assembler;
  private @Nullable BlockingClientCall<WatchRequest, WatchResponse> watch;

  /**
   * Set only once a response is too large: etcd builds a fragment in time quadratic in its events.
   */
  private boolean isFragmented;

  WatchReader(EtcdClient client, SourceWatermark after) {
    this.client = client;
    this.after = after;
    assembler = new RevisionAssembler(after.version(), client::readHeader);
  }

  @Override
  public Optional<SourceCommit> readCommit(long untilVersion) {
    if (assembler.getReturnedRevision() >= untilVersion) {
      return Optional.empty();
    }
    Optional<SourceCommit> commit = assembler.pollCommit();
    while (commit.isEmpty()) {
      WatchResponse response = receiveResponse();
      EtcdSource.checkCluster(response.getHeader(), after.historyId());
      assembler.addResponse(response);
      commit = assembler.pollCommit();
    }
    return commit;
  }

  /** Reads the next revision, which must exist, and returns the hash of its events. */
  ByteString hashNextRevision() {
    var _ = readCommit(assembler.getReturnedRevision() + 1);
    return assembler.hashReturnedEvents();
  }

  private WatchResponse receiveResponse() {
    long timeoutMillis = EtcdClient.SHORT_TIMEOUT.toMillis();
    try {
      if (watch == null) {
        watch = client.openWatch();
        // One revision early, so that etcd cancels the watch if it has compacted at the next one.
        var request =
            WatchCreateRequest.newBuilder()
                .setKey(EtcdClient.ZERO_BYTE)
                .setRangeEnd(EtcdClient.ZERO_BYTE)
                .setStartRevision(assembler.getReturnedRevision())
                .setFragment(isFragmented);
        watch.write(
            WatchRequest.newBuilder().setCreateRequest(request).build(),
            timeoutMillis,
            TimeUnit.MILLISECONDS);
      }
      // etcd reads the whole backlog of a watch before it sends the first part.
      WatchResponse response =
          watch.read(EtcdClient.LONG_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      if (response == null) {
        throw new UnavailableException("etcd has ended the watch");
      }
      return response;
    } catch (StatusException | TimeoutException e) {
      if (!isFragmented && Status.fromThrowable(e).getCode() == Status.Code.RESOURCE_EXHAUSTED) {
        isFragmented = true;
        close();
        watch = null;
        return receiveResponse();
      }
      throw new UnavailableException(
          "cannot watch etcd after revision %d: %s".formatted(assembler.getReturnedRevision(), e),
          e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted while watching etcd", e);
    }
  }

  @Override
  public void close() {
    if (watch != null) {
      watch.cancel("the reader is closed", null);
    }
  }
}
