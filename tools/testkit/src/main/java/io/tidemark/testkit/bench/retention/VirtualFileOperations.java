package io.tidemark.testkit.bench.retention;

import io.tidemark.api.KeyRanges;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.manifest.ManifestWriter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.RecordSummary;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.compactor.FileOperations;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.scan.CompactedState;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Writes real manifests of virtual files. It counts the bytes and requests that the real operations
 * would need, and takes their time on the simulated clock.
 */
final class VirtualFileOperations implements FileOperations {
  private static final long FILE_BYTES = 128 << 20;
  private static final long BASE_SNAPSHOT_FILE_BYTES = 32 << 20;
  private static final long REQUEST_BYTES = 4 << 20;

  /** A snapshot merges hundreds of logs, and can buffer only one block of each. */
  private static final long MERGED_LOG_REQUEST_BYTES = 64 << 10;

  final LongAdder writtenBytes = new LongAdder();
  final LongAdder readBytes = new LongAdder();

  private final RetentionSimulation simulation;
  private final VirtualObjectStore store;
  private final TickClock clock;

  VirtualFileOperations(RetentionSimulation simulation, VirtualObjectStore store, TickClock clock) {
    this.simulation = simulation;
    this.store = store;
    this.clock = clock;
  }

  @Override
  public LogContent writeLogFiles(Backup backup, long untilTs, String directory) {
    return sortSegments(backup, backup.getCompactedTs(), untilTs, directory);
  }

  @Override
  public LogContent sortSegments(Backup backup, long afterTs, long untilTs, String directory) {
    long sizeBytes = simulation.getLogBytes(afterTs, untilTs);
    var set = VirtualFileSet.of(directory, ".compacted", sizeBytes, FILE_BYTES);
    store.putFiles(set, set.fileCount());
    countUpload(set, set.fileCount());
    readBytes.add(sizeBytes);
    return new LogContent(
        IntStream.range(0, set.fileCount())
            .mapToObj(index -> getReference(set, index, afterTs + 1, untilTs))
            .toList(),
        /* rangeDeletes= */ List.of(),
        new BackupReader(backup, RetentionSimulation.SORT_RESOURCES)
            .scanUncompactedLog(afterTs, untilTs, _ -> {})
            .replayState());
  }

  @Override
  public SnapshotEntry writeSnapshot(Backup backup, long snapshotTs) {
    long inputBytes = new CompactedState(backup, snapshotTs).sumLogicalBytes();
    long logBytes =
        simulation.getLogBytes(backup.findSnapshot(snapshotTs).getSnapshotTs(), snapshotTs);
    VirtualFileSet set = createSnapshotSet(backup.layout(), snapshotTs, FILE_BYTES);
    long tickCount =
        inputBytes / (simulation.snapshotBytesPerSecond() * TickClock.TICK.toSeconds()) + 1;
    for (long tick = 1; tick <= tickCount; tick++) {
      clock.awaitTick();
      store.putFiles(set, (int) (set.fileCount() * tick / tickCount));
      countUpload(set, set.fileCount() / tickCount);
      countRead(simulation.getSnapshotBytes() / tickCount, REQUEST_BYTES);
      countRead(logBytes / tickCount, MERGED_LOG_REQUEST_BYTES);
    }
    return writeManifest(backup.layout(), snapshotTs, set);
  }

  void writeBaseSnapshot(BackupLayout layout, long startTs) {
    VirtualFileSet set = createSnapshotSet(layout, startTs, BASE_SNAPSHOT_FILE_BYTES);
    store.putFiles(set, set.fileCount());
    var _ = writeManifest(layout, startTs, set);
  }

  @Override
  public void checkFile(Backup backup, FileReference file) {
    countRead(file.getSizeBytes(), REQUEST_BYTES);
  }

  /** Returns these operations for one thread of the clock, whose checks of files take time. */
  FileOperations withTimedChecks() {
    return new FileOperations() {
      private long bytesInTick;

      @Override
      public LogContent writeLogFiles(Backup backup, long untilTs, String directory) {
        return VirtualFileOperations.this.writeLogFiles(backup, untilTs, directory);
      }

      @Override
      public LogContent sortSegments(Backup backup, long afterTs, long untilTs, String directory) {
        return VirtualFileOperations.this.sortSegments(backup, afterTs, untilTs, directory);
      }

      @Override
      public SnapshotEntry writeSnapshot(Backup backup, long snapshotTs) {
        return VirtualFileOperations.this.writeSnapshot(backup, snapshotTs);
      }

      @Override
      public synchronized void checkFile(Backup backup, FileReference file) {
        VirtualFileOperations.this.checkFile(backup, file);
        bytesInTick += file.getSizeBytes();
        if (bytesInTick >= simulation.checkBytesPerSecond() * TickClock.TICK.toSeconds()) {
          bytesInTick = 0;
          clock.awaitTick();
        }
      }
    };
  }

  private VirtualFileSet createSnapshotSet(BackupLayout layout, long snapshotTs, long fileBytes) {
    return VirtualFileSet.of(
        layout.getSnapshotDataDirectory(snapshotTs),
        ".snapshot",
        simulation.getSnapshotBytes(),
        fileBytes);
  }

  private SnapshotEntry writeManifest(BackupLayout layout, long snapshotTs, VirtualFileSet set) {
    var writer =
        new ManifestWriter(
            layout,
            snapshotTs,
            () -> new BlockFileWriter(layout.incarnation(), Encryption.NONE),
            (name, page) -> store.putImmutable(name, page.content()),
            ManifestWriter.DEFAULT_PAGE_BYTES);
    for (int index = 0; index < set.fileCount(); index++) {
      writer.addFile(
          getReference(set, index, 1, snapshotTs).toBuilder()
              .addCoveredRanges(VirtualFileSet.getRange(index, set.fileCount()).toMessage())
              .build());
    }
    SealedFile manifest = writer.sealManifest(KeyRanges.ALL);
    store.putImmutable(layout.getManifestName(snapshotTs), manifest.content());
    return SnapshotEntry.newBuilder()
        .setSnapshotTs(snapshotTs)
        .setManifestName(layout.getManifestName(snapshotTs))
        .setManifestFileId(manifest.metadata().fileId())
        .build();
  }

  private FileReference getReference(VirtualFileSet set, int index, long minTs, long maxTs) {
    return set.getReference(
        index,
        RecordSummary.newBuilder().setMinCommitTs(minTs).setMaxCommitTs(maxTs).build(),
        Math.round((double) set.fileBytes() * simulation.compressionRatio()));
  }

  /** Each upload is read back. */
  private void countUpload(VirtualFileSet set, long fileCount) {
    store.writeRequests.add(fileCount);
    writtenBytes.add(fileCount * set.fileBytes());
    countRead(fileCount * set.fileBytes(), REQUEST_BYTES);
  }

  private void countRead(long sizeBytes, long requestBytes) {
    readBytes.add(sizeBytes);
    store.readRequests.add(Math.ceilDiv(sizeBytes, requestBytes));
  }
}
