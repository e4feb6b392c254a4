package io.tidemark.coordinator.snapshot;

import io.grpc.Channel;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.SnapshotRangesRequest;
import io.tidemark.api.proto.SnapshotRangesResponse;
import io.tidemark.archive.BackupLayout;
import io.tidemark.coverage.GroupReport;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One request to a node to write the snapshot files of one group's uncovered regions. */
final class GroupScan {
  /** A rate-limited agent may take long to fill a file, and a dead one is noticed sooner anyway. */
  private static final Duration FILE_TIMEOUT = Duration.ofMinutes(5);

  private final String node;
  private final Thread thread;
  private volatile @Nullable String error;

  /** Starts the scan of {@code ranges}, which {@code report} lists, on a virtual thread. */
  GroupScan(
      GroupReport report,
      List<KeyRange> ranges,
      Channel channel,
      BackupLayout layout,
      SnapshotFileSet files) {
    node = report.node();
    SnapshotRangesRequest request =
        SnapshotRangesRequest.newBuilder()
            .setIncarnation(layout.incarnation().value())
            .setGroup(report.stream().getGroup().value())
            .addAllRanges(ranges.stream().map(KeyRange::toMessage).toList())
            .build();
    // Sent from this thread, so that a scan of several hours does not keep its ranges in the heap.
    var responses =
        new ResponseStream<>(
            AgentGrpc.newBlockingV2Stub(channel).snapshotRanges(request), FILE_TIMEOUT);
    thread =
        Thread.ofVirtual().name("snapshot-" + node).start(() -> addFiles(responses, layout, files));
  }

  boolean isRunningOn(String expectedNode) {
    return thread.isAlive() && node.equals(expectedNode);
  }

  Optional<String> findError() {
    return Optional.ofNullable(error);
  }

  void cancelScan() {
    thread.interrupt();
  }

  private void addFiles(
      ResponseStream<SnapshotRangesResponse> responses,
      BackupLayout layout,
      SnapshotFileSet files) {
    try (responses) {
      for (var response = responses.readResponse();
          response.isPresent();
          response = responses.readResponse()) {
        SnapshotRangesResponse file = response.get();
        files.addFile(layout.getRootDirectory() + file.getObjectName(), file.getObjectBytes());
      }
    } catch (InterruptedException | TidemarkException e) {
      error = RpcErrors.fromThrowable(e).getMessage();
    }
  }
}
