package io.tidemark.restore.scan;

import com.google.protobuf.ByteString;
import io.tidemark.api.IncarnationId;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.format.RecordSummaries;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.RecordSummary;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.proof.FooterSimplifier;
import io.tidemark.restore.proto.ScanInput;
import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;
import io.tidemark.restore.proto.ScannedFile;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.ThreadPool;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Scans files in this process, and passes the selected records to a consumer. */
public final class LocalFileScanner implements FileScanner, AutoCloseable {
  private static final int MAX_SEQUENCE_BYTES = 1 << 20;

  /** Threads mostly wait for storage, so there are several for each core. */
  private static final int THREADS_PER_CORE = 4;

  private final ObjectStore store;
  private final IncarnationId incarnation;
  private final Encryption encryption;
  private final Consumer<List<byte[]>> consumer;
  private final int threadCount;
  private final ThreadPool pool;
  private final PrefetchPolicy prefetchPolicy = new PrefetchPolicy();

  /** The size of one request. A typical segment needs one, for both its footer and its blocks. */
  private final int fetchBytes;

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
    this.threadCount = THREADS_PER_CORE * resources.threadCount();
    this.fetchBytes = Math.toIntExact(resources.memoryBytes() / 2 / threadCount);
    this.decodePermits = new Semaphore(resources.threadCount());
    this.pool = new ThreadPool("restore-scan", threadCount);
  }

  /** Creates a scanner for the files of {@code backup}. */
  public LocalFileScanner(Backup backup, SortResources resources, Consumer<List<byte[]>> consumer) {
    this(backup.store(), backup.layout().incarnation(), backup.encryption(), resources, consumer);
  }

  @Override
  public int getConcurrency() {
    return threadCount; // A request can be one large file, which occupies one thread.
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
                        : scanFile(file, expected, filter)))
        .build();
  }

  /**
   * The intact blocks of a damaged file may have been delivered. That is harmless: they hold
   * committed writes, and the file contributes nothing to the proof.
   */
  private ScannedFile scanFile(ScanInput file, IncarnationId expected, RecordFilter filter) {
    try {
      List<BlockFileReader> readers = openFiles(file, filter);
      readers.forEach(reader -> checkIdentity(file, expected, reader));
      if (readsRecords(file, filter)) {
        prefetchPolicy.recordObject(readers, filter);
      }
      List<ScannedFile> results =
          readers.stream().map(reader -> scanBlockFile(file, reader, filter)).toList();
      return results.size() == 1
          ? results.getFirst()
          : ScannedFile.newBuilder()
              .setName(file.getName())
              .setCombined(ScanResponse.newBuilder().addAllFiles(results))
              .build();
    } catch (DamagedObjectException e) {
      return ScannedFile.newBuilder().setName(file.getName()).setDamage(e.getMessage()).build();
    }
  }

  private ScannedFile scanBlockFile(ScanInput file, BlockFileReader reader, RecordFilter filter) {
    ScannedFile.Builder result = ScannedFile.newBuilder().setName(file.getName());
    RecordSummary records = RecordSummaries.summarizeFile(reader.getFooter());
    if (file.getDeferredSampleCount() > 0) {
      FileSampler.sampleFile(reader, filter, file.getDeferredSampleCount(), result);
    } else {
      SegmentFooter segment = reader.getFooter().getSegment();
      if ((segment.hasDecisions() || segment.hasLocks()) && !filter.ranges().isEmpty()) {
        result.setJoinInput(LockJoin.readInput(reader, filter.ranges(), filter.untilTs()));
      }
      deliverFile(reader, filter, result);
    }
    return result
        .setMaxCommitTs(records.getMaxCommitTs())
        .setFooter(FooterSimplifier.simplifyFooter(reader.getFooter(), filter.untilTs()))
        .build();
  }

  /** Opens a file that a manifest lists, or every segment of a log object. */
  private List<BlockFileReader> openFiles(ScanInput file, RecordFilter filter) {
    int prefetchBytes =
        readsRecords(file, filter) && prefetchPolicy.shouldPrefetchBlocks(file.getSizeBytes())
            ? fetchBytes
            : BlockFileReader.estimateFooterBytes(file.getSizeBytes());
    return file.hasFileId()
        ? List.of(
            BlockFileReader.open(
                store, file.getName(), file.getSizeBytes(), encryption, prefetchBytes))
        : LogObjects.openSegments(
            store, file.getName(), file.getSizeBytes(), encryption, prefetchBytes);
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
                deliverBlocks(blocks, filter, result);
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
        countRecords(block, result);
        if (result.hasJoinInput()) {
          LockJoin.addVersionHashes(block, filter.untilTs(), result.getJoinInputBuilder());
        }
        sequence.add(block);
        sequenceBytes += block.length;
      }
      consumer.accept(sequence);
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
