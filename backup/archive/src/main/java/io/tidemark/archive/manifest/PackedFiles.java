package io.tidemark.archive.manifest;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.format.BlockCompression;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotManifest;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Manifest entries in about a sixth of the heap that their messages take. They are compressed in
 * small chunks, so a read of a key range decodes few others. Immutable.
 */
public final class PackedFiles {
  private static final int FILES_PER_CHUNK = 16;

  private record Chunk(KeyRange span, byte[] frame) {}

  private final List<Chunk> chunks;

  public PackedFiles(List<FileReference> files) {
    chunks =
        Lists.partition(files.stream().sorted(FileRanges.FILE_ORDER).toList(), FILES_PER_CHUNK)
            .stream()
            .map(PackedFiles::encodeChunk)
            .toList();
  }

  private static Chunk encodeChunk(List<FileReference> files) {
    byte[] content = SnapshotManifest.newBuilder().addAllFiles(files).build().toByteArray();
    return new Chunk(
        new KeyRanges(Lists.transform(files, file -> FileRanges.getRanges(file).getSpan()))
            .getSpan(),
        BlockCompression.compressBlock(content, content.length));
  }

  /** Decodes the files on demand, in {@link FileRanges#FILE_ORDER}. */
  public Iterator<FileReference> iterateFiles() {
    return Iterators.concat(
        Iterators.transform(chunks.iterator(), chunk -> decodeChunk(chunk).iterator()));
  }

  /** Streams the files that overlap {@code ranges}. */
  public Stream<FileReference> streamFiles(KeyRanges ranges) {
    return chunks.stream()
        .filter(chunk -> ranges.overlaps(chunk.span()))
        .flatMap(chunk -> decodeChunk(chunk).stream())
        .filter(file -> ranges.overlaps(FileRanges.getRanges(file)));
  }

  private static List<FileReference> decodeChunk(Chunk chunk) {
    try {
      return SnapshotManifest.parseFrom(
              BlockCompression.decompressBlock(ByteBuffer.wrap(chunk.frame())))
          .getFilesList();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a chunk in the heap is malformed", e);
    }
  }
}
