package io.tidemark.restore.worker;

import io.tidemark.api.GroupId;
import io.tidemark.api.Route;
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
import io.tidemark.restore.sort.VersionPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Merges one slice from all workers and storage, and ingests its live keys by group. Not
 * thread-safe.
 */
final class SliceLoader {
  static final int MAX_PAGE_BYTES = 1 << 20;

  private static final int MIN_PAGE_BYTES = 32 << 10;

  /** Becomes one Raft entry, which must replicate well within an election timeout. */
  private static final int MAX_BATCH_BYTES = 4_000_000;

  private final LoadSliceRequest request;
  private final RestoreSink sink;
  private final List<Route> routes;
  private final int pageBytes;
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
    this.pageBytes =
        Math.clamp(memoryBytes / 8 / request.getWorkersCount(), MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    this.maxBufferedBytes = memoryBytes / 4;
    long groupCount = routes.stream().map(Route::group).distinct().count();
    this.initialBatchBytes = (int) Math.min(MAX_BATCH_BYTES, maxBufferedBytes / groupCount);
  }

  LoadSliceResponse loadRecords(
      List<PageSource> sources, Function<FileReference, BlockFileReader> openFile) {
    ReadPageRequest firstPage =
        ReadPageRequest.newBuilder()
            .setSessionId(request.getSessionId())
            .addAllRanges(routes.stream().map(route -> route.range().toMessage()).toList())
            .setMaxBytes(pageBytes)
            .build();
    List<Iterator<byte[]>> inputs = new ArrayList<>();
    sources.forEach(source -> inputs.add(source.readBlocks(firstPage)));
    inputs.add(
        DeferredFiles.readBlocks(request.getDeferredFilesList(), openFile, maxBufferedBytes));
    var cursor = new RecordCursor(inputs, VersionPolicy.NEWEST);
    long[] keyCounts = new long[routes.size()];
    long[] hashSums = new long[routes.size()];
    int routeIndex = 0;
    while (cursor.advanceRow()) {
      byte[] block = cursor.getBlock();
      int offset = cursor.getOffset();
      while (Records.compareKey(block, offset, routes.get(routeIndex).range().endKey()) >= 0) {
        routeIndex++;
      }
      keyCounts[routeIndex]++;
      hashSums[routeIndex] += Records.hashPair(block, offset);
      bufferRecord(routes.get(routeIndex).group(), block, offset);
    }
    batches.forEach(this::ingestBatch);
    var response = LoadSliceResponse.newBuilder().setStoredBytes(storedBytes);
    for (int index = 0; index < routes.size(); index++) {
      response.addChecksumsBuilder().setKeyCount(keyCounts[index]).setHashSum(hashSums[index]);
    }
    return response.build();
  }

  private void bufferRecord(GroupId group, byte[] block, int offset) {
    RecordBuffer batch = batches.computeIfAbsent(group, _ -> new RecordBuffer(initialBatchBytes));
    int size = Records.getSize(block, offset);
    if (batch.getSize() + size > MAX_BATCH_BYTES) {
      ingestBatch(group, batch);
    }
    batch.addRecord(block, offset);
    bufferedBytes += size;
    if (bufferedBytes >= maxBufferedBytes) {
      batches.forEach(this::ingestBatch);
      batches.clear();
    }
  }

  private void ingestBatch(GroupId group, RecordBuffer batch) {
    if (!batch.isEmpty()) {
      if (request.hasRestoreId()) {
        sink.ingestVersions(request.getRestoreId(), group, writer -> writeVersions(batch, writer));
      } else {
        storedBytes += sink.measureVersions(writer -> writeVersions(batch, writer));
      }
      bufferedBytes -= batch.getSize();
      batch.clear();
    }
  }

  private static void writeVersions(RecordBuffer batch, RestoreSink.VersionWriter writer) {
    byte[] data = batch.getData();
    for (int offset = 0; offset < batch.getSize(); offset += Records.getSize(data, offset)) {
      writer.addVersion(
          data,
          Records.getKeyOffset(offset),
          Records.getKeyLength(data, offset),
          Records.getValueLength(data, offset),
          Records.getCommitTs(data, offset));
    }
  }
}
