package io.tidemark.testkit.bench.compact;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.tidemark.agent.flush.FlushRun;
import io.tidemark.agent.flush.Segment;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.Watermark;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.Lifecycle;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.runtime.Durations;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The backup of a cluster that is too large to run, sealed by the agent's own {@link FlushRun}.
 * Regions are assigned round-robin, and each 200-byte write goes to a new key in a uniformly random
 * region, so every segment spans the key space. Values compress about 2:1.
 */
public record SyntheticBackup(
    int nodeCount, int regionCount, int writesPerSecond, Duration duration, long seed) {
  private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(2);
  private static final int VALUE_BYTES = 188;

  public SyntheticBackup {
    if (nodeCount < 1
        || regionCount < nodeCount
        || writesPerSecond < 0
        || duration.compareTo(FLUSH_INTERVAL) < 0) {
      throw new InvalidInputException(
          "expected 1 <= nodes <= regions, rate >= 0 and duration >= 2s: nodes=%d, regions=%d, rate=%d, duration=%s"
              .formatted(
                  nodeCount, regionCount, writesPerSecond, Durations.formatDuration(duration)));
    }
  }

  /**
   * Writes an empty base snapshot, the log and the checkpoint. Returns the final state's checksum.
   */
  StateChecksum writeBackup(ObjectStore store, BackupLayout layout) {
    long startTs = Timestamps.fromInstant(Instant.now().minus(duration));
    SealedFile emptyFile = createWriter(layout).sealSnapshotFile(startTs, KeyRanges.ALL);
    String fileName = layout.generateSnapshotFileName(startTs);
    store.putImmutable(fileName, emptyFile.content());
    String manifestName = layout.getManifestName(startTs);
    store.putImmutable(
        manifestName,
        createWriter(layout)
            .sealManifest(
                startTs, KeyRanges.ALL, List.of(emptyFile.metadata().toReference(fileName)))
            .content());

    StateChecksum checksum =
        IntStream.range(0, nodeCount)
            .parallel()
            .mapToObj(node -> writeLog(store, layout, node, startTs))
            .reduce(StateChecksum.EMPTY, StateChecksum::plus);

    var offsets = new OffsetRange(0, checksum.keyCount() / nodeCount);
    var publication =
        new Publication(
            Timestamps.plus(startTs, FLUSH_INTERVAL.multipliedBy(getFlushCount())),
            manifestName.substring(layout.getRootDirectory().length()),
            Maps.toMap(
                IntStream.range(0, nodeCount).mapToObj(GroupId::new).toList(), _ -> offsets));
    var task =
        new TaskDescriptor(
            layout.task(),
            layout.incarnation(),
            "synthetic",
            startTs,
            Optional.empty(),
            /* encrypted= */ false);
    store.putImmutable(
        layout.getCheckpointName(),
        CheckpointCodec.encodeCheckpoint(
            new Checkpoint(
                task,
                1,
                Optional.of(new Owner("synthetic", 1)),
                new Lifecycle(CheckpointState.RUNNING, 0),
                Optional.of(publication))));
    return checksum;
  }

  private StateChecksum writeLog(ObjectStore store, BackupLayout layout, int node, long startTs) {
    var group = new GroupId(node);
    var random = new SplittableRandom(seed + node);
    RegionSet regions =
        RegionSet.copyOf(
            IntStream.iterate(node, index -> index < regionCount, index -> index + nodeCount)
                .mapToObj(this::createRegion)
                .toList());
    var run =
        new FlushRun(
            new FlushRun.Settings(
                layout.incarnation(),
                KeyRanges.ALL,
                startTs,
                "node-" + node,
                Integer.MAX_VALUE,
                FlushRun.FULL_REPORT_INTERVAL),
            random.nextLong());
    run.resumeStream(group, new OffsetRange(0, 0));
    long writesPerFlush = writesPerSecond * FLUSH_INTERVAL.toSeconds() / nodeCount;
    StateChecksum checksum = StateChecksum.EMPTY;
    long previousTs = startTs;
    for (long flush = 0; flush < getFlushCount(); flush++) {
      long closedTs = Timestamps.plus(previousTs, FLUSH_INTERVAL);
      List<Change> changes = new ArrayList<>();
      while (changes.size() < writesPerFlush) {
        byte[] key =
            ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(node + nodeCount * random.nextInt(regions.size()))
                .putLong(random.nextLong())
                .array();
        byte[] randomHalf = new byte[VALUE_BYTES / 2];
        random.nextBytes(randomHalf);
        byte[] value = Arrays.copyOf(randomHalf, VALUE_BYTES);
        changes.add(
            new Change(
                Key.wrap(key),
                random.nextLong(previousTs, closedTs) + 1,
                ByteString.copyFrom(value)));
        checksum = checksum.plus(StateChecksum.of(key, value));
      }
      run.beginFlush(
          List.of(
              new Watermark(
                  group,
                  checksum.keyCount(),
                  closedTs,
                  startTs,
                  regions,
                  List.of(),
                  List.of(),
                  List.of())));
      Segment segment =
          run.sealSegment((_, offsets, _) -> new ChangeBatch(offsets.first(), changes));
      store.putImmutable(segment.getObjectName(layout), segment.encodeObject(createWriter(layout)));
      previousTs = closedTs;
    }
    return checksum;
  }

  private KeyRange createRegion(int index) {
    return new KeyRange(
        index == 0 ? Key.MINIMUM : Key.wrap(Ints.toByteArray(index)),
        index == regionCount - 1 ? Key.MAXIMUM : Key.wrap(Ints.toByteArray(index + 1)));
  }

  private long getFlushCount() {
    return duration.dividedBy(FLUSH_INTERVAL);
  }

  private static BlockFileWriter createWriter(BackupLayout layout) {
    return new BlockFileWriter(layout.incarnation(), Encryption.NONE);
  }
}
