package io.tidemark.restore.image;

import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.Image;
import io.tidemark.archive.proto.ImageFooter;
import io.tidemark.restore.scan.DeferredFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/**
 * Stores an image as a block file with one record in each block: the key is an offset, and the
 * value has the image's bytes from there. So an image is checksummed and encrypted like any file,
 * and the store parses no byte that has not been authenticated.
 */
public final class ImageFiles {
  /** More than fills a block. */
  private static final int CHUNK_BYTES = 192 << 10;

  private ImageFiles() {}

  /** Encodes {@code contents} with {@code writer}, which must be empty. */
  public static SealedFile encodeImage(InputStream contents, BlockFileWriter writer) {
    try {
      long offset = 0;
      byte[] chunk = new byte[CHUNK_BYTES];
      for (int count; (count = contents.readNBytes(chunk, 0, chunk.length)) > 0; offset += count) {
        writer.addChange(
            new Change(
                Key.wrap(Longs.toByteArray(offset)),
                /* commitTs= */ 0,
                UnsafeByteOperations.unsafeWrap(chunk, 0, count)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return writer.sealFile(FileFooter.newBuilder().setImage(ImageFooter.getDefaultInstance()));
  }

  /**
   * Starts to download {@code image}, and holds about {@code bufferBytes}. Reads throw the
   * exceptions of {@link BlockFileReader}.
   */
  public static InputStream openImage(
      Image image, Function<FileReference, BlockFileReader> openFile, long bufferBytes) {
    FileReference file =
        image.getFile().toBuilder().addCoveredRanges(KeyRange.ALL.toMessage()).build();
    Iterator<InputStream> chunks =
        Iterators.transform(
            DeferredFiles.readBlocks(List.of(file), openFile, bufferBytes),
            block ->
                new ByteArrayInputStream(
                    block, Records.getValueOffset(block, 0), Records.getValueLength(block, 0)));
    return new SequenceInputStream(Iterators.asEnumeration(chunks));
  }
}
