package io.tidemark.testkit.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.storage.ObjectStore;
import io.tidemark.testkit.history.AccountState;
import io.tidemark.testkit.history.LedgerKeys;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A snapshot of old ledger entries that several machines generate in parts. The entries are spread
 * evenly over all accounts, and have sequence numbers that no ledger run reaches.
 */
public record GeneratedSnapshot(TaskName task, long snapshotTs, int partCount) {
  /** A key is one of this many positions: an account, and one of its 256 highest sequences. */
  private static final long POSITION_COUNT = 1L << 40;

  /** A file then has about 32 MiB, as an agent's does. */
  private static final int KEYS_PER_FILE = 220_000;

  private static final int MAX_CONCURRENT_READS = 64;
  private static final RetryPolicy RETRY_POLICY =
      RetryPolicy.ofFixedDelay(Duration.ofSeconds(1)).withMaxAttempts(20);

  /** The files of all parts, and the checksum of their keys. */
  record Content(List<FileReference> files, StateChecksum checksum) {}

  /** Returns the layout that all parts share. */
  BackupLayout getLayout() {
    return new BackupLayout(task, new IncarnationId("generated-" + snapshotTs));
  }

  /** Writes one part of a snapshot that has {@code keyCount} keys in all; returns its checksum. */
  public StateChecksum writePart(ObjectStore store, int partIndex, long keyCount) {
    if (partIndex < 0
        || partIndex >= partCount
        || keyCount < partCount
        || keyCount > POSITION_COUNT) {
      throw new InvalidInputException(
          "expected 0 <= part < parts <= keys <= %d: part=%d, parts=%d, keys=%d"
              .formatted(POSITION_COUNT, partIndex, partCount, keyCount));
    }
    long firstIndex = keyCount / partCount * partIndex;
    long endIndex = partIndex == partCount - 1 ? keyCount : firstIndex + keyCount / partCount;
    StateChecksum checksum =
        ConcurrentCalls.mapAll(
                LongStream.iterate(
                        firstIndex, index -> index < endIndex, index -> index + KEYS_PER_FILE)
                    .boxed()
                    .toList(),
                Runtime.getRuntime().availableProcessors() + 1,
                index ->
                    writeFile(store, index, Math.min(index + KEYS_PER_FILE, endIndex), keyCount))
            .stream()
            .reduce(StateChecksum.EMPTY, StateChecksum::plus);
    uploadObject(store, getChecksumName(partIndex), checksum.toString().getBytes(UTF_8));
    return checksum;
  }

  /** Reads what {@link #writePart} has stored, and fails if a part has not finished. */
  Content readContent(ObjectStore store) {
    StateChecksum checksum =
        IntStream.range(0, partCount)
            .mapToObj(partIndex -> readChecksum(store, partIndex))
            .reduce(StateChecksum.EMPTY, StateChecksum::plus);
    return new Content(
        ConcurrentCalls.mapAll(
            store.listObjects(getLayout().getSnapshotDataDirectory(snapshotTs)).toList(),
            MAX_CONCURRENT_READS,
            file ->
                BlockFileReader.open(store, file.name(), file.sizeBytes(), Encryption.NONE)
                    .getMetadata()
                    .toReference(file.name())),
        checksum);
  }

  private StateChecksum readChecksum(ObjectStore store, int partIndex) {
    String name = getChecksumName(partIndex);
    return store
        .getObject(name)
        .map(object -> StateChecksum.parse(new String(object.content(), UTF_8)))
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "part %d of the snapshot has not finished: %s is missing"
                        .formatted(partIndex, name)));
  }

  private StateChecksum writeFile(
      ObjectStore store, long firstIndex, long endIndex, long keyCount) {
    var writer = new BlockFileWriter(getLayout().incarnation(), Encryption.NONE);
    StateChecksum checksum = StateChecksum.EMPTY;
    for (long index = firstIndex; index < endIndex; index++) {
      Key key = getKey(index, keyCount);
      ByteString value = new AccountState(0, 1, snapshotTs - index).encodeEntry();
      writer.addChange(new Change(key, snapshotTs, value));
      checksum = checksum.plus(StateChecksum.of(key.getBytes(), value.toByteArray()));
    }
    var coveredRange =
        new KeyRange(
            firstIndex == 0 ? Key.MINIMUM : getKey(firstIndex, keyCount),
            endIndex == keyCount ? Key.MAXIMUM : getKey(endIndex, keyCount));
    SealedFile file = writer.sealSnapshotFile(snapshotTs, KeyRanges.of(coveredRange));
    uploadObject(store, getLayout().generateSnapshotFileName(snapshotTs), file.content());
    return checksum;
  }

  private static Key getKey(long index, long keyCount) {
    long position = index * (POSITION_COUNT / keyCount);
    return LedgerKeys.getEntryKey((int) (position >>> Byte.SIZE), (int) position | ~0xff);
  }

  private String getChecksumName(int partIndex) {
    return getLayout().getRootDirectory() + "generated-checksums/" + partIndex;
  }

  private static void uploadObject(ObjectStore store, String name, byte[] content) {
    RETRY_POLICY.runWithRetries(() -> store.putImmutable(name, content));
  }
}
