package io.tidemark.coordinator.failover;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.api.proto.ProbeDutiesRequest;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.heap.HeapMonitor;
import io.tidemark.coordinator.heap.SyntheticCoverage;
import io.tidemark.coverage.Advancer;
import io.tidemark.coverage.ReportCodec;
import io.tidemark.metadata.topology.Member;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Prepares this process for a fast failover. It keeps no coverage: a term still starts empty. Not
 * thread-safe.
 */
public final class StandbyWarmUp implements PeriodicTask.Action {
  /** A synthetic rebuild costs seconds of CPU, which is more than the rebuild of smaller tasks. */
  private static final long MIN_TASK_BYTES = 16 << 20;

  private static final int MIN_NODE_COUNT = 32;

  private static final int GROUP_COUNT = 200;

  /** The rebuild takes up to 5% of the heap, because it can overlap with the start of a term. */
  private static final int REGION_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / 4096, GROUP_COUNT, 400_000);

  private static final int BATCH_SIZE = 40;

  private final CoordinatorContext context;
  private final HeapMonitor heapMonitor;
  private boolean isWarmedUp;

  public StandbyWarmUp(CoordinatorContext context, HeapMonitor heapMonitor) {
    this.heapMonitor = heapMonitor;
    this.context = context;
  }

  /** Keeps the node list and the connections ready, and has the JIT compile a term's start once. */
  @Override
  public void run() throws InterruptedException, InvalidProtocolBufferException {
    List<Member> nodes = context.getNodes();
    nodes.forEach(node -> context.channels().requestConnection(node.address()));
    if (!isWarmedUp
        && (nodes.size() >= MIN_NODE_COUNT || heapMonitor.countBytes() >= MIN_TASK_BYTES)
        && !context.getRegistry().getCachedState().tasks().isEmpty()) {
      isWarmedUp = true;
      // Uses the code path of a claim.
      var _ = new OwnerHealthChecks(context).probeDuties(ProbeDutiesRequest.getDefaultInstance());
      runSyntheticRebuild();
    }
  }

  /** Decodes and merges generated full states. */
  private static void runSyntheticRebuild() throws InvalidProtocolBufferException {
    List<FlushReport> reports = new ArrayList<>();
    List<KeyRange> regions =
        IntStream.range(0, REGION_COUNT)
            .mapToObj(index -> KeyRange.ofBounds(generateBound(index), generateBound(index + 1)))
            .toList();
    for (FlushReport report : SyntheticCoverage.createReports(regions, GROUP_COUNT)) {
      byte[] encoded = ReportCodec.encodeReport(report, null).toByteArray();
      reports.add(ReportCodec.decodeReport(FlushReportMessage.parseFrom(encoded), null));
    }
    Collections.shuffle(reports);
    Advancer advancer = SyntheticCoverage.createAdvancer();
    Lists.partition(reports, BATCH_SIZE).forEach(advancer::mergeReports);
    checkState(advancer.findMinimumTs().isPresent(), "the generated regions leave a gap");
  }

  /** The first and the last bound are empty, so that the regions cover all keys. */
  private static Key generateBound(int index) {
    return index % REGION_COUNT == 0
        ? Key.MINIMUM
        : Key.ofUtf8("key/" + HexFormat.of().toHexDigits(index));
  }
}
