package io.tidemark.restore.scan;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.api.proto.LineageMessage;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.format.RangeDeletes;
import io.tidemark.archive.format.RecordSummaries;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.format.SegmentFooters;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.RecordSummary;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.proof.FooterSimplifier;
import io.tidemark.restore.proto.ScanInput;
import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;
import io.tidemark.restore.proto.ScannedFile;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.ThreadPool;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Scans files in this process, and passes the selected records to a consumer. */
public final class LocalFileScanner implements FileScanner, AutoCloseable {
  private static final int MAX_SEQUENCE_BYTES = 1 << 20;

  /** Threads mostly wait: a combined object takes about 35 ms to download and 2 ms to decode. */
  private static final int THREADS_PER_CORE = 24;

  /** The number of requests of {@link #fetchBytes} for which each core has memory. */
  private static final int FULL_FETCHES_PER_CORE = 4;

  private final ObjectStore store;
  private final IncarnationId incarnation;
  private final Encryption encryption;
  private final Consumer<List<byte[]>> consumer;
  private final int fullFetchCount;
  private final ThreadPool pool;
  private final PrefetchPolicy prefetchPolicy = new PrefetchPolicy();

  /** The size of one request. A typical segment needs one, for both its footer and its blocks. */
  private final int fetchBytes;

  /** One for each KiB of downloads, so small files have more requests in flight than large ones. */
  private final Semaphore downloadPermits;

  /** One for each core. More decoding threads would delay the compiler and Raft's heartbeats. */
  private final Semaphore decodePermits;

  /**
   * Creates a scanner that passes sorted sequences of blocks to {@code consumer} from any thread.
   */
  public LocalFileScanner(
      ObjectStore store,
      IncarnationId incarnation,
      Encryption encryption,
      SortResources resources,
      Consumer<List<byte[]>> consumer) {
    this.store = store;
    this.incarnation = incarnation;
    this.encryption = encryption;
    this.consumer = consumer;
    this.fullFetchCount = FULL_FETCHES_PER_CORE * resources.threadCount();
    this.fetchBytes = Math.toIntExact(resources.memoryBytes() / 2 / fullFetchCount);
    this.downloadPermits =
        new Semaphore(fullFetchCount * countDownloadPermits(fetchBytes), /* fair= */ true);
    this.decodePermits = new Semaphore(resources.threadCount());
    this.pool =
        new ThreadPool(
            "restore-scan",
            Math.min(THREADS_PER_CORE * resources.threadCount(), ObjectStores.MAX_CONNECTIONS));
  }

  /** Creates a scanner for the files of {@code backup}. */
  public LocalFileScanner(Backup backup, SortResources resources, Consumer<List<byte[]>> consumer) {
    this(backup.store(), backup.layout().incarnation(), backup.encryption(), resources, consumer);
  }

  @Override
  public int getConcurrency() {
    return fullFetchCount; // A call can be for one large file.
  }

  @Override
  public int getPartitionCount() {
    return 1;
  }

  @Override
  public ScanResponse scanFiles(ScanRequest request, int partition, BooleanSupplier isCanceled) {
    RecordFilter filter = RecordFilter.fromRequest(request);
    IncarnationId expected =
        request.hasAncestor() ? new IncarnationId(request.getAncestor()) : incarnation;
    if (request.getJoinedBlocksCount() > 0) {
      consumer.accept(request.getJoinedBlocksList().stream().map(ByteString::toByteArray).toList());
    }
    return ScanResponse.newBuilder()
        .addAllFiles(
            pool.mapAll(
                request.getFilesList(),
                file ->
                    isCanceled.getAsBoolean()
                        ? ScannedFile.getDefaultInstance()
                        : scanFile(file, expected, filter, request.getPublishedLineagesMap())))
        .build();
  }

  /**
   * The intact blocks of a damaged file may have been delivered. That is harmless: they hold
   * committed writes, and the file contributes nothing to the proof.
   */
  private ScannedFile scanFile(
      ScanInput file,
      IncarnationId expected,
      RecordFilter filter,
      Map<Integer, LineageMessage> publishedLineages) {
    int permitCount = countDownloadPermits(file.getSizeBytes());
    downloadPermits.acquireUninterruptibly(permitCount); // Closing interrupts every holder.
    try {
      List<BlockFileReader> readers = openObject(file, expected, filter);
      List<ScannedFile> results =
          readers.stream()
              .filter(reader -> !hasLostEntries(reader, publishedLineages))
              .map(reader -> scanBlockFile(file, reader, filter))
              .toList();
      return results.size() == 1
          ? results.getFirst()
          : ScannedFile.newBuilder()
              .setName(file.getName())
              .setCombined(ScanResponse.newBuilder().addAllFiles(results))
              .build();
    } catch (DamagedObjectException e) {
      return ScannedFile.newBuilder().setName(file.getName()).setDamage(e.getMessage()).build();
    } finally {
      downloadPermits.release(permitCount);
    }
  }

  /**
   * No published time relies on such a segment: the owner publishes no lineage that conflicts with
   * a report or with an earlier publish. The other groups' records in it were uploaded again.
   */
  private static boolean hasLostEntries(
      BlockFileReader reader, Map<Integer, LineageMessage> publishedLineages) {
    return SegmentFooters.getLineages(reader.getFooter().getSegment()).entrySet().stream()
        .anyMatch(
            entry -> {
              LineageMessage published = publishedLineages.get(entry.getKey().value());
              return published != null
                  && entry.getValue().isSupersededBy(Lineage.fromMessage(published));
            });
  }

  private int countDownloadPermits(long sizeBytes) {
    return Math.ceilDiv(Math.clamp(sizeBytes, 0, fetchBytes), 1 << 10);
  }

  private ScannedFile scanBlockFile(ScanInput file, BlockFileReader reader, RecordFilter filter) {
    ScannedFile.Builder result = ScannedFile.newBuilder().setName(file.getName());
    RecordSummary records = RecordSummaries.summarizeFile(reader.getFooter());
    if (file.getDeferredSampleCount() > 0) {
      FileSampler.sampleFile(reader, filter, file.getDeferredSampleCount(), result);
    } else {
      SegmentFooter segment = reader.getFooter().getSegment();
      if ((segment.hasDecisions() || segment.hasLocks()) && !filter.ranges().isEmpty()) {
        result.setJoinInput(
            filter.isTail()
                ? PendingWrites.readJoinInput(reader, filter)
                : LockJoin.readInput(reader, filter.ranges(), filter.untilTs()));
      }
      deliverFile(reader, filter, result);
    }
    for (RangeDelete delete :
        filter.selectRangeDeletes(reader.getFooter().getSegment().getRangeDeletesList())) {
      if (!result.hasMinSelectedTs() || delete.commitTs() < result.getMinSelectedTs()) {
        result.setMinSelectedTs(delete.commitTs());
      }
    }
    return result
        .setMaxCommitTs(
            RangeDeletes.streamCommitTimes(reader.getFooter())
                .reduce(records.getMaxCommitTs(), Math::max))
        .setFooter(FooterSimplifier.simplifyFooter(reader.getFooter(), filter.getFirstTargetTs()))
        .build();
  }

  /** Opens a file that a manifest lists, or every segment of a log object. */
  private List<BlockFileReader> openObject(
      ScanInput file, IncarnationId expected, RecordFilter filter) {
    int footerBytes = BlockFileReader.estimateFooterBytes(file.getSizeBytes());
    if (!readsRecords(file, filter)) {
      return openFiles(file, expected, footerBytes);
    }
    boolean isPrefetched = prefetchPolicy.shouldPrefetchBlocks(file.getSizeBytes());
    List<BlockFileReader> readers =
        openFiles(file, expected, isPrefetched ? fetchBytes : footerBytes);
    prefetchPolicy.recordObject(readers, filter);
    // After a misprediction, one more request replaces up to three for each segment.
    return !isPrefetched
            && readers.size() > 1
            && prefetchPolicy.shouldPrefetchBlocks(file.getSizeBytes())
        ? openFiles(file, expected, fetchBytes)
        : readers;
  }

  private List<BlockFileReader> openFiles(
      ScanInput file, IncarnationId expected, int prefetchBytes) {
    List<BlockFileReader> readers =
        file.hasFileId()
            ? List.of(
                BlockFileReader.open(
                    store, file.getName(), file.getSizeBytes(), encryption, prefetchBytes))
            : LogObjects.openSegments(
                store, file.getName(), file.getSizeBytes(), encryption, prefetchBytes);
    readers.forEach(reader -> checkIdentity(file, expected, reader));
    return readers;
  }

  private static boolean readsRecords(ScanInput file, RecordFilter filter) {
    return !filter.ranges().isEmpty() && file.getDeferredSampleCount() == 0;
  }

  private static void checkIdentity(
      ScanInput file, IncarnationId expected, BlockFileReader reader) {
    FileFooter footer = reader.getFooter();
    if (!footer.getIncarnation().equals(expected.value())) {
      throw new DamagedObjectException(
          file.getName(), "belongs to incarnation " + footer.getIncarnation());
    }
    if (file.hasFileId()) {
      reader.checkFileId(file.getFileId());
    } else if (!footer.hasSegment()) {
      throw new DamagedObjectException(file.getName(), "is not a segment");
    }
  }

  private void deliverFile(
      BlockFileReader reader, RecordFilter filter, ScannedFile.Builder result) {
    new BlockFetcher(reader, filter, fetchBytes)
        .forEachRemaining(
            blocks -> {
              decodePermits.acquireUninterruptibly(); // No holder waits for storage.
              try {
                deliverBlocks(Iterators.transform(blocks, Supplier::get), filter, result);
              } finally {
                decodePermits.release();
              }
            });
  }

  private void deliverBlocks(
      Iterator<byte[]> blocks, RecordFilter filter, ScannedFile.Builder result) {
    while (blocks.hasNext()) {
      List<byte[]> sequence = new ArrayList<>();
      for (int sequenceBytes = 0; sequenceBytes < MAX_SEQUENCE_BYTES && blocks.hasNext(); ) {
        byte[] block = blocks.next();
        if (block.length == 0) {
          continue;
        }
        countRecords(block, result);
        if (result.hasJoinInput() && !filter.isTail()) {
          LockJoin.addVersionHashes(block, filter.untilTs(), result.getJoinInputBuilder());
        }
        sequence.add(block);
        sequenceBytes += block.length;
      }
      if (!sequence.isEmpty()) {
        consumer.accept(sequence);
      }
    }
  }

  private static void countRecords(byte[] block, ScannedFile.Builder result) {
    long recordCount = 0;
    long minCommitTs = result.hasMinSelectedTs() ? result.getMinSelectedTs() : Long.MAX_VALUE;
    for (int offset = 0; offset < block.length; offset += Records.getSize(block, offset)) {
      recordCount++;
      minCommitTs = Math.min(minCommitTs, Records.getCommitTs(block, offset));
    }
    if (recordCount > 0) {
      result.setMinSelectedTs(minCommitTs);
    }
    result.setRecordCount(result.getRecordCount() + recordCount);
    result.setLogicalBytes(
        result.getLogicalBytes() + block.length - recordCount * Records.HEADER_BYTES);
  }

  @Override
  public void close() {
    pool.close();
  }
}
