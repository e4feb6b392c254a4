package io.tidemark.coordinator.snapshot;

import com.google.common.base.Stopwatch;
import com.google.common.reflect.Reflection;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.CompactedManifest;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.RecordSummary;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.Backup;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.scan.CompactedState;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes the manifests of a large backup without its files, and measures the steps whose cost
 * depends on their number. LIB is the directory of the jars:
 *
 * <pre>
 * javac -cp 'LIB/*' -d classes LargeManifests.java
 * java -cp 'classes:LIB/*' io.tidemark.coordinator.snapshot.LargeManifests EMPTY_DIRECTORY TERABYTES
 * </pre>
 */
public final class LargeManifests {
  private static final long START_TS = 1L << 58;
  private static final long KEY_COUNT = 1L << 40;
  private static final int GROUP_COUNT = 300;
  private static final long BASE_FILE_BYTES = 32_000_000;

  /** Ten minutes of 400,000 writes a second. The logs add up to 30% of the snapshot. */
  private static final long LOG_BYTES = 45_000_000_000L;

  private static final int FILES_PER_LOG = 240;
  private static final int MEASURED_SLICE_COUNT = 100;
  private static final BackupLayout LAYOUT =
      new BackupLayout(new TaskName("large"), new IncarnationId(UUID.randomUUID().toString()));

  public static void main(String[] arguments) {
    long totalBytes = Long.parseLong(arguments[1]) * 1_000_000_000_000L;
    try (ObjectStore store = ObjectStores.open("file://" + arguments[0])) {
      writeBaseManifest(store, totalBytes / BASE_FILE_BYTES / GROUP_COUNT);
      measureSlices(writeLogs(store, totalBytes * 3 / 10 / LOG_BYTES));
    }
  }

  /** Each group holds one contiguous share of the keys, and all groups scan at the same rate. */
  private static void writeBaseManifest(ObjectStore store, long filesPerGroup) {
    var readCount = new AtomicLong();
    ObjectStore counted =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              readCount.addAndGet(method.getName().equals("getObject") ? 1 : 0);
              return method.invoke(store, arguments);
            });
    var spec =
        new TaskSpec(
            LAYOUT.task(),
            LAYOUT.incarnation(),
            store.getUrl(),
            START_TS,
            KeyRanges.ALL,
            Duration.ofSeconds(1));
    var catalog =
        new FileCatalog(
            new TaskStorage(spec, counted), Encryption.NONE, FileCatalog.Limits.DEFAULT);
    long fileCount = filesPerGroup * GROUP_COUNT;
    for (long step = 0; step < fileCount; step++) {
      long index = step % GROUP_COUNT * filesPerGroup + step / GROUP_COUNT;
      FileReference.Builder file =
          createFile(
              LAYOUT.generateSnapshotFileName(START_TS),
              index,
              fileCount,
              BASE_FILE_BYTES,
              START_TS);
      catalog.addFile(
          file.addCoveredRanges(
                  new KeyRange(getKey(index, fileCount, 0), getKey(index + 1, fileCount, 0))
                      .toMessage())
              .build());
      catalog.storeFullParts();
    }
    Stopwatch stopwatch = Stopwatch.createStarted();
    store.putImmutable(LAYOUT.getManifestName(START_TS), catalog.sealManifest().content());
    IO.println(
        "Manifest of %,d files: %s, %,d reads".formatted(fileCount, stopwatch, readCount.get()));
  }

  private static Backup writeLogs(ObjectStore store, long logCount) {
    Window.Builder window =
        Window.newBuilder()
            .setEarliestTs(START_TS)
            .addSnapshots(
                SnapshotEntry.newBuilder()
                    .setSnapshotTs(START_TS)
                    .setManifestName(LAYOUT.getManifestName(START_TS)));
    for (long afterTs = START_TS; afterTs < START_TS + logCount; afterTs++) {
      String directory = LAYOUT.generateCompactedLogDirectory(afterTs, afterTs + 1);
      var manifest = CompactedManifest.newBuilder().setAfterTs(afterTs).setUntilTs(afterTs + 1);
      for (int index = 0; index < FILES_PER_LOG; index++) {
        manifest.addFiles(
            createFile(
                directory + UUID.randomUUID() + ".compacted",
                index,
                FILES_PER_LOG,
                LOG_BYTES / FILES_PER_LOG,
                afterTs + 1));
      }
      store.putImmutable(
          directory + "manifest",
          new BlockFileWriter(LAYOUT.incarnation(), Encryption.NONE)
              .sealFile(FileFooter.newBuilder().setCompactedManifest(manifest))
              .content());
      window.addCompactedLogs(
          CompactedLogEntry.newBuilder()
              .setAfterTs(afterTs)
              .setUntilTs(afterTs + 1)
              .setManifestName(directory + "manifest"));
    }
    var task =
        new TaskDescriptor(
            LAYOUT.task(), LAYOUT.incarnation(), "source", START_TS, Optional.empty(), false);
    var publication =
        new Publication(
            START_TS + logCount, LAYOUT.toRelativeName(LAYOUT.getManifestName(START_TS)), Map.of());
    return new Backup(
        store,
        LAYOUT,
        Encryption.NONE,
        Checkpoint.createSynthetic(task, publication),
        window.build());
  }

  private static void measureSlices(Backup backup) {
    long initialBytes = measureHeapBytes();
    Stopwatch stopwatch = Stopwatch.createStarted();
    var state = new CompactedState(backup, backup.getCheckpointTs());
    stopwatch.stop();
    IO.println(
        "Opening the state: %s, %,d MB of heap"
            .formatted(stopwatch, (measureHeapBytes() - initialBytes) / 1_000_000));
    List<KeyRange> slices = state.splitKeySpace(1 << 30);
    stopwatch.reset().start();
    long fileCount = 0;
    for (KeyRange slice :
        slices.subList(slices.size() / 2, slices.size() / 2 + MEASURED_SLICE_COUNT)) {
      fileCount += state.countFiles(KeyRanges.of(slice));
    }
    IO.println(
        "Selecting the %,d files of one of %,d slices: %.1f ms"
            .formatted(
                fileCount / MEASURED_SLICE_COUNT,
                slices.size(),
                (double) stopwatch.elapsed().toMillis() / MEASURED_SLICE_COUNT));
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static FileReference.Builder createFile(
      String name, long index, long fileCount, long logicalBytes, long commitTs) {
    var random = ThreadLocalRandom.current();
    return FileReference.newBuilder()
        .setName(name)
        .setFileId(random.nextLong())
        .setSizeBytes(logicalBytes * 2 / 3 + random.nextInt(100_000))
        .setRecords(
            RecordSummary.newBuilder()
                .setRecordCount(logicalBytes / 200 + random.nextInt(1000))
                .setLogicalBytes(logicalBytes + random.nextInt(100_000))
                .setFirstKey(getKey(index, fileCount, random.nextInt(10_000)).toByteString())
                .setLastKey(
                    getKey(index + 1, fileCount, -1 - random.nextInt(10_000)).toByteString())
                .setMinCommitTs(commitTs)
                .setMaxCommitTs(commitTs));
  }

  private static Key getKey(long index, long fileCount, long shift) {
    return Key.ofUtf8("account/%012x".formatted(index * (KEY_COUNT / fileCount) + shift));
  }
}
