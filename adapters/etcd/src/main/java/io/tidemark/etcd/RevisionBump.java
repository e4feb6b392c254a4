package io.tidemark.etcd;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.etcd.proto.CompactionRequest;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * Raises the revision of an empty etcd. Its client API can do that only by one write for each
 * revision. Thread-safe.
 */
final class RevisionBump {
  static final String RESTART_ADVICE =
      "Restart every client that has watched or cached the source: one that resumes a watch can"
          + " miss events without an error. For Kubernetes, those are the API servers, controller"
          + " managers, schedulers, kubelets, kube-proxy, and every controller or operator";

  /** journal/etcd-restore-revision.md has the measured rates behind these three numbers. */
  static final long MAX_WRITE_COUNT = 3_000_000;

  /** A compaction follows each step, so that the writes take little of the target's quota. */
  private static final int STEP_WRITE_COUNT = 5_000;

  private static final int MAX_PARALLEL_WRITES = 256;

  private final EtcdClient client;
  private final KeyRanges rowRanges;
  private final LongSupplier revisionReader;
  private final Runnable write;

  /**
   * @param rowRanges the keys that an empty target does not have
   * @param write creates one revision, and no key
   */
  RevisionBump(
      EtcdClient client, KeyRanges rowRanges, LongSupplier revisionReader, Runnable write) {
    this.client = client;
    this.rowRanges = rowRanges;
    this.revisionReader = revisionReader;
    this.write = write;
  }

  boolean isEmpty() {
    return rowRanges.ranges().stream()
        .allMatch(range -> client.scanPairs(EtcdClient.CURRENT_REVISION, range, 1).isEmpty());
  }

  void checkReachable(long minRevision) {
    long revision = revisionReader.getAsLong();
    if (minRevision - revision > MAX_WRITE_COUNT) {
      throw new InvalidInputException(
          """
          the target has revision %d, and needs %d so that clients of the source cannot resume their \
          watches. That takes one write for each revision, and the limit is %d. Nothing was written. Either:
          - Use a target with a raised revision. Run 'etcdctl snapshot save empty.db' on an empty etcd, \
          create each member with 'etcdutl snapshot restore empty.db --bump-revision %d --mark-compacted' \
          and its usual options, and repeat this command.
          - Repeat this command with --no-bump-revision. %s\
          """
              .formatted(revision, minRevision, MAX_WRITE_COUNT, minRevision, RESTART_ADVICE));
    }
  }

  /** Returns the revision at which it has compacted etcd. */
  long raiseRevision(long minRevision) {
    checkEmpty();
    LongStream.range(0, Math.min(minRevision - revisionReader.getAsLong(), STEP_WRITE_COUNT))
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                MAX_PARALLEL_WRITES,
                index -> {
                  write.run();
                  return index;
                }))
        .forEach(_ -> {});
    long revision = revisionReader.getAsLong();
    // After the read, so that no key that was created up to the revision escapes the check.
    checkEmpty();
    compactHistory(revision);
    return revision;
  }

  private void checkEmpty() {
    if (!isEmpty()) {
      throw new InvalidInputException(
          "another client has written to the target, so the restore does not compact it; use an"
              + " empty target, or repeat this command with --no-bump-revision");
    }
  }

  private void compactHistory(long revision) {
    var request = CompactionRequest.newBuilder().setRevision(revision).setPhysical(true).build();
    try {
      var _ = client.callMember(EtcdClient.LONG_TIMEOUT, stub -> stub.compact(request));
    } catch (HistoryUnavailableException _) {
      // It is already compacted that far.
    } catch (InvalidInputException e) {
      throw new InvalidInputException(
          "cannot compact the target (%s); use a user who may, or repeat this command with --no-bump-revision"
              .formatted(e.getMessage()),
          e);
    }
  }
}
