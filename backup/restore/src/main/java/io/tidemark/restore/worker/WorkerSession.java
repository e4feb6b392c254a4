package io.tidemark.restore.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.restore.RestoreSink;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockCompression;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.restore.proto.FinishSortRequest;
import io.tidemark.restore.proto.FinishSortResponse;
import io.tidemark.restore.proto.LoadSliceRequest;
import io.tidemark.restore.proto.LoadSliceResponse;
import io.tidemark.restore.proto.OpenSessionRequest;
import io.tidemark.restore.proto.ReadPageRequest;
import io.tidemark.restore.proto.ReadPageResponse;
import io.tidemark.restore.proto.ScanFilesRequest;
import io.tidemark.restore.proto.ScanResponse;
import io.tidemark.restore.scan.LocalFileScanner;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.ThreadPool;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/** The records that one node has downloaded for one attempt of a restore. Thread-safe. */
final class WorkerSession implements AutoCloseable {
  /** A loader waits for pages, disks and replication for over half of its time. */
  private static final int LOADERS_PER_CORE = 2;

  /** Keeps a small machine busy while a few files wait for a slow replica. */
  private static final int EXTRA_LOADER_COUNT = 4;

  private final SortResources resources;
  private final ObjectStore store;
  private final Encryption encryption;
  private final SortedInputs inputs;
  private final ThreadPool loadPool;

  private WorkerSession(
      SortResources resources,
      ObjectStore store,
      IncarnationId incarnation,
      Encryption encryption) {
    this.resources = resources;
    this.store = store;
    this.encryption = encryption;
    this.inputs =
        new SortedInputs(
            resources,
            sorter ->
                new LocalFileScanner(
                    store, incarnation, encryption, resources, sorter::addSequence));
    this.loadPool = new ThreadPool("restore-load", getConcurrency());
  }

  /** Opens a session, after checking that this node sees the same backup as the command. */
  static WorkerSession open(OpenSessionRequest request, SortResources resources) {
    var layout =
        new BackupLayout(
            new TaskName(request.getTask()), new IncarnationId(request.getIncarnation()));
    Encryption encryption =
        Encryption.load(request.hasKeysetFile() ? Path.of(request.getKeysetFile()) : null);
    ObjectStore store = ObjectStores.open(request.getStorageUrl());
    try {
      // Otherwise a node with another endpoint would report every object as missing.
      if (store.getObject(layout.getCheckpointName()).isEmpty()) {
        throw new TidemarkException(
            "finds no %s in %s; every node of the target needs the AWS configuration or the directory of the backup"
                .formatted(layout.getCheckpointName(), request.getStorageUrl()));
      }
      return new WorkerSession(resources, store, layout.incarnation(), encryption);
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  int getConcurrency() {
    return LOADERS_PER_CORE * resources.threadCount() + EXTRA_LOADER_COUNT;
  }

  ScanResponse scanFiles(ScanFilesRequest request) {
    return inputs
        .getScanner(request.getInputIndex())
        .scanFiles(request.getScan(), /* partition= */ 0, /* isCanceled= */ () -> false);
  }

  FinishSortResponse finishSort(FinishSortRequest request) {
    return loadPool.runTask(
        () -> {
          if (!inputs.sortNextRound(request.getInputIndex())) {
            return FinishSortResponse.getDefaultInstance();
          }
          return FinishSortResponse.newBuilder()
              .setIsSorted(true)
              .addAllSamples(
                  KeySample.encodeSamples(inputs.listSamples(), request.getMaxSampleCount()))
              .setAvailableDiskBytes(resources.diskReserve().measureAvailableBytes())
              .build();
        });
  }

  LoadSliceResponse loadSlice(
      LoadSliceRequest request, List<PageSource> sources, RestoreSink sink) {
    long memoryBytes = SortResources.PROCESS_BUDGET_BYTES / getConcurrency();
    Function<FileReference, BlockFileReader> openFile =
        file -> BlockFileReader.open(store, file, encryption);
    return loadPool.runTask(
        () ->
            request.getImagesCount() == 0
                ? new SliceLoader(request, sink, memoryBytes).loadRecords(sources, openFile)
                : new ImageLoader(request, sink, memoryBytes, sources, openFile)
                    .loadRecords(sink.findImageSink().orElseThrow()));
  }

  Iterator<byte[]> readBlocks(ReadPageRequest request) {
    return inputs.readBlocks(KeyRanges.fromMessages(request.getRangesList()));
  }

  ReadPageResponse readPage(ReadPageRequest request) {
    var page = ReadPageResponse.newBuilder();
    long remainingBytes = Math.clamp(request.getMaxBytes(), 1, SliceLoader.MAX_PAGE_BYTES);
    for (Iterator<byte[]> blocks = readBlocks(request); blocks.hasNext(); ) {
      byte[] block = blocks.next();
      if (remainingBytes <= 0 && block.length > 0) {
        // Keys are unique, so the first key of this block identifies where the next page starts.
        return page.setNextStartKey(ByteString.copyFrom(Records.copyKey(block, 0))).build();
      }
      page.addBlocks(
          UnsafeByteOperations.unsafeWrap(BlockCompression.compressBlock(block, block.length)));
      remainingBytes -= block.length;
    }
    return page.build();
  }

  @Override
  public void close() {
    loadPool.close();
    inputs.close();
    store.close();
  }
}
