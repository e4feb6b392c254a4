package io.tidemark.archive.format;

import io.tidemark.archive.encryption.Encryption;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.ReadOnlyObjectStore;
import io.tidemark.storage.StoredObject;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One object in memory. A reader that finds damage in it cannot read other bytes instead. */
public final class DownloadedObject implements ReadOnlyObjectStore {
  private final String objectName;
  private final byte[] content;

  public DownloadedObject(String objectName, byte[] content) {
    this.objectName = objectName;
    this.content = content;
  }

  /**
   * Decodes every frame, and returns the object's block files.
   *
   * @throws DamagedObjectException if any byte is wrong
   */
  public List<BlockFileReader> checkFrames(Encryption encryption) {
    return checkFiles(encryption, file -> file.checkBlocks(Integer.MAX_VALUE));
  }

  /** As {@link #checkFrames}, but does not decompress the blocks, which is most of its cost. */
  public List<BlockFileReader> authenticateFrames(Encryption encryption) {
    return checkFiles(encryption, BlockFileReader::authenticateBlocks);
  }

  private List<BlockFileReader> checkFiles(
      Encryption encryption, Consumer<BlockFileReader> checkBlocks) {
    List<BlockFileReader> files =
        LogObjects.openSegments(this, objectName, content.length, encryption, content.length);
    files.forEach(checkBlocks.andThen(BlockFileReader::checkTransactionFrames));
    return files;
  }

  @Override
  public String getUrl() {
    return "memory:///";
  }

  @Override
  public Optional<StoredObject> getObject(String name) {
    return name.equals(objectName) ? Optional.of(new StoredObject(content, "")) : Optional.empty();
  }

  @Override
  public Optional<byte[]> getRange(String name, long offset, int length) {
    int start = Math.clamp(offset, 0, content.length);
    int end = Math.clamp(offset + length, 0, content.length);
    return getObject(name)
        .map(
            _ -> end - start == content.length ? content : Arrays.copyOfRange(content, start, end));
  }

  @Override
  public Stream<ObjectSummary> listObjects(String directory, String startAfter) {
    throw new UnsupportedOperationException("a downloaded object has no directory");
  }

  @Override
  public List<String> listDirectories(String directory) {
    throw new UnsupportedOperationException("a downloaded object has no directory");
  }
}
