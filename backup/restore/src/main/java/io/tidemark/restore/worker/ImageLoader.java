package io.tidemark.restore.worker;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Route;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.restore.ImageSink;
import io.tidemark.api.restore.RestoreSink;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.Image;
import io.tidemark.restore.image.ImageFiles;
import io.tidemark.restore.image.SnapshotImages;
import io.tidemark.restore.proto.LoadSliceRequest;
import io.tidemark.restore.proto.LoadSliceResponse;
import io.tidemark.restore.proto.RouteChecksum;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.VersionPolicy;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a slice that has images. It ingests each image together with the log's changes to its
 * range. A {@link SliceLoader} merges the other ranges from the portable files, as well as that of
 * an image which is damaged or has too many changes. Not thread-safe.
 */
final class ImageLoader {
  private static final Logger logger = LoggerFactory.getLogger(ImageLoader.class);

  /**
   * The ratio of the levels of an LSM tree. With more changes, every replica would rewrite the
   * image at once, which costs more than one merge here. See journal/restore-images.md.
   */
  private static final int MIN_IMAGE_BYTES_PER_CHANGE_BYTE = 10;

  private static final int BLOCK_BYTES = 128 << 10;

  private final LoadSliceRequest request;
  private final RestoreSink sink;
  private final long memoryBytes;
  private final Function<FileReference, BlockFileReader> openFile;
  private final List<Route> routes;
  private final StateChecksum[] checksums;

  /** The workers' newest version of each key, at the first record that has not been consumed. */
  private final RecordCursor log;

  private boolean hasLogRecord;
  private int imageCount;

  ImageLoader(
      LoadSliceRequest request,
      RestoreSink sink,
      long memoryBytes,
      List<PageSource> sources,
      Function<FileReference, BlockFileReader> openFile) {
    this.request = request;
    this.sink = sink;
    this.memoryBytes = memoryBytes;
    this.openFile = openFile;
    routes = request.getRoutesList().stream().map(Route::fromMessage).toList();
    checksums = new StateChecksum[routes.size()];
    Arrays.fill(checksums, StateChecksum.EMPTY);
    log =
        new RecordCursor(
            SliceLoader.openPages(request, sources, memoryBytes), VersionPolicy.NEWEST);
    hasLogRecord = log.advanceRecord();
  }

  LoadSliceResponse loadRecords(ImageSink imageSink) {
    Key startKey = Key.MINIMUM;
    for (Image image : request.getImagesList()) {
      KeyRange range = SnapshotImages.getRange(image);
      mergeRange(startKey, range.startKey(), Collections.emptyIterator());
      long maxBytes =
          Math.min(
              image.getLogicalBytes() / MIN_IMAGE_BYTES_PER_CHANGE_BYTE,
              Math.min(ImageSink.MAX_CHANGE_BYTES, memoryBytes / 8));
      byte[] records = readLogBlock(range.endKey(), maxBytes);
      if (records.length > maxBytes || !tryIngestImage(imageSink, image, records)) {
        mergeRange(range.startKey(), range.endKey(), Iterators.singletonIterator(records));
      }
      startKey = range.endKey();
    }
    mergeRange(startKey, Key.MAXIMUM, Collections.emptyIterator());
    var response = LoadSliceResponse.newBuilder().setImageCount(imageCount);
    for (StateChecksum checksum : checksums) {
      response
          .addChecksumsBuilder()
          .setKeyCount(checksum.keyCount())
          .setHashSum(checksum.hashSum());
    }
    return response.build();
  }

  /** Consumes the records before {@code endKey}, until they exceed {@code maxBytes}. */
  private byte[] readLogBlock(Key endKey, long maxBytes) {
    var records = new RecordBuffer(BLOCK_BYTES);
    while (records.getSize() <= maxBytes
        && hasLogRecord
        && Records.compareKey(log.getBlock(), log.getOffset(), endKey) < 0) {
      records.addRecord(log.getBlock(), log.getOffset());
      hasLogRecord = log.advanceRecord();
    }
    return records.toByteArray();
  }

  private boolean tryIngestImage(ImageSink imageSink, Image image, byte[] records) {
    List<Change> changes = Records.decodeChanges(records);
    // The merge compares the copies of a snapshot's record, and refuses a merge record.
    if (changes.stream()
        .anyMatch(
            change ->
                change.commitTs() <= image.getSnapshotTs() || change.mergeOperator() != null)) {
      return false;
    }
    changes.removeIf(change -> change.key().size() == 0); // The record of the source's version.
    StateChecksum checksum = new StateChecksum(image.getKeyCount(), image.getHashSum());
    for (Change change : changes) {
      if (change.value() != null) {
        checksum =
            checksum.plus(StateChecksum.of(change.key().getBytes(), change.value().toByteArray()));
      }
    }
    int routeIndex = listOverlappingRoutes(SnapshotImages.getRange(image))[0];
    try {
      StateChecksum replaced =
          imageSink.ingestImage(
              request.getRestoreId(),
              routes.get(routeIndex).group(),
              ImageFiles.openImage(image, openFile, memoryBytes / 4),
              image.getFile().getSizeBytes(),
              changes);
      checksums[routeIndex] = checksums[routeIndex].plus(checksum.minus(replaced));
      imageCount++;
      return true;
    } catch (UnavailableException e) {
      throw e;
    } catch (TidemarkException e) {
      logger.warn("Restoring without image {}: {}", image.getFile().getName(), e.getMessage());
      return false;
    }
  }

  /** Loads a range from the portable files. {@code consumedBlocks} precede the rest of the log. */
  private void mergeRange(Key startKey, Key endKey, Iterator<byte[]> consumedBlocks) {
    if (startKey.equals(endKey)) {
      return;
    }
    var range = new KeyRange(startKey, endKey);
    int[] routeIndexes = listOverlappingRoutes(range);
    if (routeIndexes.length == 0) {
      return;
    }
    var part = request.toBuilder().clearRoutes().clearDeferredFiles();
    for (int index : routeIndexes) {
      Route route = routes.get(index);
      part.addRoutes(
          new Route(route.range().intersect(range).orElseThrow(), route.group()).toMessage());
    }
    for (FileReference file : request.getDeferredFilesList()) {
      KeyRanges covered = KeyRanges.fromMessages(file.getCoveredRangesList()).intersect(range);
      if (!covered.isEmpty()) {
        part.addDeferredFiles(
            file.toBuilder().clearCoveredRanges().addAllCoveredRanges(covered.toMessages()));
      }
    }
    PageSource logSource = _ -> Iterators.concat(consumedBlocks, readLogBlocks(endKey));
    LoadSliceResponse response =
        new SliceLoader(part.build(), sink, memoryBytes).loadRecords(List.of(logSource), openFile);
    for (int position = 0; position < routeIndexes.length; position++) {
      RouteChecksum checksum = response.getChecksums(position);
      int index = routeIndexes[position];
      checksums[index] =
          checksums[index].plus(new StateChecksum(checksum.getKeyCount(), checksum.getHashSum()));
    }
  }

  private Iterator<byte[]> readLogBlocks(Key endKey) {
    return new AbstractIterator<>() {
      @Override
      protected byte @Nullable [] computeNext() {
        byte[] block = readLogBlock(endKey, BLOCK_BYTES / 2);
        return block.length == 0 ? endOfData() : block;
      }
    };
  }

  private int[] listOverlappingRoutes(KeyRange range) {
    return IntStream.range(0, routes.size())
        .filter(index -> routes.get(index).range().overlaps(range))
        .toArray();
  }
}
