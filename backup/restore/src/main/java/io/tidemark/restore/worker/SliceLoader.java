package io.tidemark.restore.worker;

import io.tidemark.api.GroupId;
import io.tidemark.api.Route;
import io.tidemark.api.proto.RangeRoute;
import io.tidemark.api.restore.RestoreSink;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.restore.proto.LoadSliceRequest;
import io.tidemark.restore.proto.LoadSliceResponse;
import io.tidemark.restore.proto.ReadPageRequest;
import io.tidemark.restore.scan.DeferredFiles;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.RestoredVersions;
import io.tidemark.restore.sort.VersionPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Merges one slice from all workers and storage, and ingests its live keys by group. Not
 * thread-safe.
 */
final class SliceLoader {
  static final int MAX_PAGE_BYTES = 1 << 20;

  private static final int MIN_PAGE_BYTES = 32 << 10;

  /** A group that fills its batch gets the rest of its consecutive routes without buffering. */
  private static final int MAX_BATCH_BYTES = 4_000_000;

  private final LoadSliceRequest request;
  private final RestoreSink sink;
  private final List<Route> routes;
  private final long memoryBytes;
  private final long maxBufferedBytes;
  private final int initialBatchBytes;
  private final Map<GroupId, RecordBuffer> batches = new HashMap<>();
  private long bufferedBytes;
  private long storedBytes;

  /**
   * Uses half of {@code memoryBytes} for batches, and a quarter each for pages and stored blocks.
   */
  SliceLoader(LoadSliceRequest request, RestoreSink sink, long memoryBytes) {
    this.request = request;
    this.sink = sink;
    this.routes = request.getRoutesList().stream().map(Route::fromMessage).toList();
    this.memoryBytes = memoryBytes;
    this.maxBufferedBytes = memoryBytes / 4;
    long groupCount = routes.stream().map(Route::group).distinct().count();
    this.initialBatchBytes = (int) Math.min(MAX_BATCH_BYTES, maxBufferedBytes / groupCount);
  }

  /** Starts to read the sorted records of the slice from each of {@code sources}. */
  static List<Iterator<byte[]>> openPages(
      LoadSliceRequest request, List<PageSource> sources, long memoryBytes) {
    int pageBytes =
        Math.clamp(memoryBytes / 8 / request.getWorkersCount(), MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    ReadPageRequest firstPage =
        ReadPageRequest.newBuilder()
            .setSessionId(request.getSessionId())
            .addAllRanges(request.getRoutesList().stream().map(RangeRoute::getRange).toList())
            .setMaxBytes(pageBytes)
            .build();
    return sources.stream().map(source -> source.readBlocks(firstPage)).toList();
  }

  LoadSliceResponse loadRecords(
      List<PageSource> sources, Function<FileReference, BlockFileReader> openFile) {
    List<Iterator<byte[]>> inputs = new ArrayList<>(openPages(request, sources, memoryBytes));
    inputs.add(
        DeferredFiles.readBlocks(request.getDeferredFilesList(), openFile, maxBufferedBytes));
    var rows = new RoutedRows(new RecordCursor(inputs, VersionPolicy.NEWEST), routes);
    while (rows.hasRow()) {
      loadRow(rows);
    }
    batches.forEach(this::ingestBatch);
    return LoadSliceResponse.newBuilder()
        .setStoredBytes(storedBytes)
        .addAllChecksums(rows.listChecksums())
        .build();
  }

  /** Consumes at least the current row. */
  private void loadRow(RoutedRows rows) {
    GroupId group = rows.getGroup();
    RecordBuffer batch = batches.computeIfAbsent(group, _ -> new RecordBuffer(initialBatchBytes));
    int size = Records.getSize(rows.getBlock(), rows.getOffset());
    if (batch.getSize() + size > Math.min(MAX_BATCH_BYTES, maxBufferedBytes)) {
      ingestVersions(
          group,
          writer -> {
            writeVersions(batch, writer);
            for (; rows.hasRow() && rows.getGroup().equals(group); rows.advanceRow()) {
              RestoredVersions.writeVersion(rows.getBlock(), rows.getOffset(), writer);
            }
          });
      clearBatch(batch);
      return;
    }
    batch.addRecord(rows.getBlock(), rows.getOffset());
    rows.advanceRow();
    bufferedBytes += size;
    if (bufferedBytes > maxBufferedBytes) {
      batches.forEach(this::ingestBatch);
      batches.clear();
    }
  }

  private void ingestBatch(GroupId group, RecordBuffer batch) {
    if (!batch.isEmpty()) {
      ingestVersions(group, writer -> writeVersions(batch, writer));
      clearBatch(batch);
    }
  }

  private void clearBatch(RecordBuffer batch) {
    bufferedBytes -= batch.getSize();
    batch.clear();
  }

  private void ingestVersions(GroupId group, Consumer<RestoreSink.VersionWriter> producer) {
    if (request.hasRestoreId()) {
      sink.ingestVersions(request.getRestoreId(), group, producer);
    } else {
      storedBytes += sink.measureVersions(producer);
    }
  }

  private static void writeVersions(RecordBuffer batch, RestoreSink.VersionWriter writer) {
    byte[] data = batch.getData();
    for (int offset = 0; offset < batch.getSize(); offset += Records.getSize(data, offset)) {
      RestoredVersions.writeVersion(data, offset, writer);
    }
  }
}
