package io.tidemark.restore.standby;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.proto.PeriodShare;
import io.tidemark.restore.proto.ReadPeriodRequest;
import io.tidemark.restore.proto.ReadPeriodResponse;
import io.tidemark.restore.proto.ScanObjectsResponse;
import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.SealPeriodRequest;
import io.tidemark.restore.proto.SealPeriodResponse;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.scan.TailBuffer;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.VersionPolicy;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** What one node holds for one pool of the elected reader. Thread-safe. */
final class StandbyWorkerSession implements AutoCloseable {
  /** The reader seals a period while the previous one is being applied. */
  private static final int MAX_SEALED_PERIODS = 2;

  private static final int MAX_SAMPLE_COUNT = 256;

  private record ScannedShare(PeriodShare share, ExternalSorter sorter) {}

  private final StandbyBackup backup;
  private final ShareWriter writer;
  private final SortResources resources;
  private final TailBuffer buffer;
  private final NavigableMap<Long, SealedPeriod> periodsByUntilTs = new ConcurrentSkipListMap<>();
  private @Nullable ScannedShare scanned;
  private boolean isClosed;

  /** Reads from {@code backup}, and fails if this node cannot. Closing the session closes it. */
  StandbyWorkerSession(
      StandbyBackup backup,
      StandbyStore target,
      StandbyStore.Standby standby,
      SortResources resources,
      long bufferBytes) {
    this.backup = backup;
    this.writer = new ShareWriter(target, standby);
    this.resources = resources;

    var bufferResources =
        new SortResources(resources.temporaryDirectory(), bufferBytes, resources.threadCount());
    buffer = new TailBuffer(backup.openBackup(), bufferResources);
  }

  ScanObjectsResponse scanObjects(ScanRequest request) {
    return ScanObjectsResponse.newBuilder()
        .setScan(buffer.scanFiles(request, /* partition= */ 0, () -> false))
        .setHasOverflowed(buffer.hasOverflowed())
        .build();
  }

  SealPeriodResponse sealPeriod(SealPeriodRequest request) {
    buffer.addDecisions(request.getDecisionsList());
    if (buffer.hasOverflowed()) {
      return SealPeriodResponse.newBuilder().setHasOverflowed(true).build();
    }
    while (periodsByUntilTs.size() >= MAX_SEALED_PERIODS) {
      periodsByUntilTs.pollFirstEntry();
    }
    var period = new SealedPeriod(buffer.takeWrites(request.getAfterTs(), request.getUntilTs()));
    periodsByUntilTs.put(request.getUntilTs(), period);
    return SealPeriodResponse.newBuilder()
        .addAllSamples(KeySample.encodeSamples(period.listSamples(), MAX_SAMPLE_COUNT))
        .build();
  }

  ReadPeriodResponse readPeriod(ReadPeriodRequest request) {
    SealedPeriod period = periodsByUntilTs.get(request.getUntilTs());
    if (period == null) {
      throw new UnavailableException("no sealed period has until_ts=" + request.getUntilTs());
    }
    return period.readPage(KeyRange.fromMessage(request.getRange()), request.getBlockIndex());
  }

  void scanShare(PeriodShare share) {
    Backup current = backup.openBackup();
    PeriodReader.checkHistory(current, share.getAfterTs());
    var sorter = new ExternalSorter(resources, VersionPolicy.ALL);
    try {
      PeriodReader.checkNoRangeDeletes(
          new BackupReader(current, resources)
              .scanLog(
                  share.getAfterTs(),
                  share.getUntilTs(),
                  selectRanges(share),
                  blocks ->
                      blocks.forEach(
                          block ->
                              sorter.addSequence(List.of(OldestFirst.invertTimestamps(block))))));
      sorter.finishInput();
      keepScannedShare(new ScannedShare(share, sorter));
    } catch (RuntimeException e) {
      sorter.close();
      throw e;
    }
  }

  private synchronized void keepScannedShare(ScannedShare share) {
    if (isClosed || scanned != null) {
      throw new UnavailableException("the session has ended, or has another scanned share");
    }
    scanned = share;
  }

  private synchronized ExternalSorter takeScannedShare(PeriodShare share) {
    if (scanned == null || !scanned.share().equals(share)) {
      throw new UnavailableException("no scanned share has until_ts=" + share.getUntilTs());
    }
    ExternalSorter sorter = scanned.sorter();
    scanned = null;
    return sorter;
  }

  void applyShare(
      PeriodShare share, BiFunction<NodeAddress, ReadPeriodRequest, ReadPeriodResponse> readPage) {
    if (share.getIsScanned()) {
      try (ExternalSorter sorter = takeScannedShare(share)) {
        writeShare(share, sorter.openCursor(KeyRange.ALL));
      }
      return;
    }
    ReadPeriodRequest request =
        ReadPeriodRequest.newBuilder()
            .setSessionId(share.getSessionId())
            .setUntilTs(share.getUntilTs())
            .setRange(share.getRange())
            .build();
    List<Iterator<byte[]>> sequences =
        ConcurrentCalls.mapAll(
            share.getSourcesList(),
            Math.max(1, share.getSourcesCount()),
            source -> {
              Iterator<byte[]> blocks = readBlocks(source, request, readPage);
              var _ = blocks.hasNext(); // Most shares have one page, and these load in parallel.
              return blocks;
            });
    writeShare(share, new RecordCursor(sequences, VersionPolicy.ALL));
  }

  private static Iterator<byte[]> readBlocks(
      NodeAddress source,
      ReadPeriodRequest firstRequest,
      BiFunction<NodeAddress, ReadPeriodRequest, ReadPeriodResponse> readPage) {
    return Iterators.concat(
        new AbstractIterator<Iterator<byte[]>>() {
          private @Nullable ReadPeriodRequest request = firstRequest;

          @Override
          protected @Nullable Iterator<byte[]> computeNext() {
            if (request == null) {
              return endOfData();
            }
            ReadPeriodResponse page = readPage.apply(source, request);
            request =
                page.hasNextBlockIndex()
                    ? firstRequest.toBuilder().setBlockIndex(page.getNextBlockIndex()).build()
                    : null;
            return Iterators.transform(page.getBlocksList().iterator(), ByteString::toByteArray);
          }
        });
  }

  private void writeShare(PeriodShare share, RecordCursor cursor) {
    writer.writeShare(
        selectRanges(share),
        share.getAfterTs(),
        share.getUntilTs(),
        OldestFirst.decodeChanges(cursor));
  }

  private KeyRanges selectRanges(PeriodShare share) {
    return writer.standby().ranges().intersect(KeyRange.fromMessage(share.getRange()));
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (scanned != null) {
      scanned.sorter().close();
      scanned = null;
    }
    buffer.close();
    backup.close();
  }
}
