package io.tidemark.engine.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Change;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.api.proto.GetRequest;
import io.tidemark.api.proto.GetResponse;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.api.proto.ScanRequest;
import io.tidemark.api.proto.ScanResponse;
import io.tidemark.engine.error.OperationFailedException;
import io.tidemark.engine.mvcc.Version;
import io.tidemark.engine.mvcc.VersionStore;
import io.tidemark.engine.region.AccessChecker;
import io.tidemark.engine.region.RegionTable;
import io.tidemark.engine.storage.PreparedRead;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.transaction.Lock;
import io.tidemark.engine.transaction.LockTable;
import io.tidemark.engine.watermark.Floors;
import io.tidemark.engine.watermark.WatermarkTracker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Reads the state of held keys at a timestamp.
 *
 * <p>A client's read is repeatable without leaving a trace. Its timestamp was issued before the
 * read, and a transaction that locks the key after the read fetches a later commit timestamp.
 */
public final class VersionReader {
  private static final int MIN_PAGE_ROWS = 1024;
  private static final int MAX_REPORTED_LOCKS = 256;

  /** Caps the pairs of one response, whatever the client asks for. */
  private static final int MAX_SCAN_BYTES = 8 << 20;

  private final Storage storage;
  private final RegionTable regions;
  private final AccessChecker access;
  private final VersionStore versions;
  private final LockTable locks;
  private final WatermarkTracker watermarks;

  public VersionReader(
      Storage storage,
      RegionTable regions,
      AccessChecker access,
      VersionStore versions,
      LockTable locks,
      WatermarkTracker watermarks) {
    this.storage = storage;
    this.regions = regions;
    this.access = access;
    this.versions = versions;
    this.locks = locks;
    this.watermarks = watermarks;
  }

  public GetResponse readValue(GetRequest request) {
    Key key = access.parseHeldKey(request.getKey());
    long readTs = request.getReadTs();
    if (request.getIsCurrent()) {
      access.checkCurrent(key, readTs);
    }
    access.checkSameHistory(key, Math.max(readTs, request.getOpenTs()));
    access.checkReadable(key, readTs);
    access.checkRollbacksApplied(key, readTs);
    List<LockInfo> blockingLocks = new ArrayList<>();
    for (Lock lock : locks.findLocks(key)) {
      if (lock.hasWrite() && lock.blocksTimestamp(readTs)) {
        blockingLocks.add(lock.toInfo());
      }
    }
    if (!blockingLocks.isEmpty()) {
      throw OperationFailedException.ofLocks(blockingLocks);
    }
    Version latest = versions.findLatest(key);
    Version version =
        latest == null ? null : VersionStore.findVisible(storage, key, latest, readTs);
    return version == null || version.value() == null
        ? GetResponse.getDefaultInstance()
        : GetResponse.newBuilder().setValue(version.value()).build();
  }

  public PreparedRead<ScanResponse> prepareScan(ScanRequest request) {
    return prepareClientScan(
        request, MAX_SCAN_BYTES, (response, change) -> response.addPairs(change.toMessage()));
  }

  public PreparedRead<ScanResponse> prepareChecksum(ScanRequest request) {
    return prepareClientScan(
        request,
        Long.MAX_VALUE,
        (response, change) -> {
          byte[] value = requireNonNull(change.value()).toByteArray();
          long hash = StateChecksum.of(change.key().getBytes(), value).hashSum();
          response.setKeyCount(response.getKeyCount() + 1).setHashSum(response.getHashSum() + hash);
        });
  }

  /**
   * Prepares a page of a base snapshot. A region qualifies if its watermark has reached {@code
   * snapshotTs}, which makes the page right on any replica, however stale.
   */
  public PreparedRead<SnapshotPage> prepareSnapshotScan(
      KeyRanges ranges, long snapshotTs, Floors floors, int maxBytes) {
    RangeScan scan =
        RangeScan.planScan(
            regions,
            ranges,
            region -> watermarks.computeResolvedTs(region.range(), floors) >= snapshotTs);
    try {
      scan.ranges().forEach(range -> access.checkReadable(range, snapshotTs));
    } catch (OperationFailedException exception) {
      throw new HistoryUnavailableException(exception.getError().getMessage());
    }
    return snapshot -> {
      List<Change> changes = new ArrayList<>();
      RangeScan completed =
          scan.scanVersions(snapshot, snapshotTs, maxBytes, Long.MAX_VALUE, changes::add);
      return new SnapshotPage(new KeyRanges(completed.ranges()), changes);
    };
  }

  private PreparedRead<ScanResponse> prepareClientScan(
      ScanRequest request, long byteLimit, BiConsumer<ScanResponse.Builder, Change> accumulator) {
    long maxBytes = Math.min(Integer.toUnsignedLong(request.getMaxBytes()), byteLimit);
    if (maxBytes == 0) {
      throw new InvalidInputException("max_bytes must be positive: max_bytes=0");
    }
    long maxRows = Math.max(MIN_PAGE_ROWS, maxBytes / Limits.SCANNED_ROW_OVERHEAD_BYTES);
    long readTs = request.getReadTs();
    RangeScan scan =
        RangeScan.planScan(regions, KeyRanges.fromMessages(request.getRangesList()), _ -> true);
    if (request.getIsCurrent()) {
      scan.ranges().forEach(range -> access.checkCurrent(range, readTs));
    }
    access.checkSameHistory(scan.ranges(), Math.max(readTs, request.getOpenTs()));
    scan.ranges().forEach(range -> access.checkReadable(range, readTs));
    scan.ranges().forEach(range -> access.checkRollbacksApplied(range, readTs));
    List<LockInfo> blockingLocks = locks.listBlockingLocks(scan.ranges(), readTs);
    if (!blockingLocks.isEmpty()) {
      throw OperationFailedException.ofLocks(
          blockingLocks.stream().limit(MAX_REPORTED_LOCKS).toList());
    }
    return snapshot -> {
      var response = ScanResponse.newBuilder();
      RangeScan completed =
          request.getLocksOnly()
              ? scan
              : scan.scanVersions(
                  snapshot,
                  readTs,
                  maxBytes,
                  maxRows,
                  change -> accumulator.accept(response, change));
      if (completed.resumeKey() != null) {
        response.setResumeKey(completed.resumeKey().toByteString());
      }
      return response.addAllCoveredRanges(new KeyRanges(completed.ranges()).toMessages()).build();
    };
  }
}
