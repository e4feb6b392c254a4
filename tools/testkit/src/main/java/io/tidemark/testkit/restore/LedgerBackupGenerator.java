package io.tidemark.testkit.restore;

import com.google.common.collect.Lists;
import io.tidemark.api.Change;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.coordinator.client.TaskOptions;
import io.tidemark.storage.ObjectStore;
import io.tidemark.testkit.history.LedgerKeys;
import io.tidemark.testkit.history.Posting;
import io.tidemark.testkit.history.Write;
import io.tidemark.testkit.workload.LoadProfile;
import io.tidemark.testkit.workload.SyntheticLedger;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates the backup that a cluster without churn or failures would write for the ledger
 * workload, much faster than a cluster on one machine could.
 */
public record LedgerBackupGenerator(int groupCount, int regionCount, LoadProfile load, long seed) {
  private static final Duration FLUSH_INTERVAL = TaskOptions.DEFAULT_FLUSH_INTERVAL;
  private static final int SEGMENTS_PER_OBJECT = 16;
  private static final int WRITES_PER_PAYMENT = 2 * Posting.WRITE_COUNT;
  private static final int MAX_REGION_COUNT = 10_000_000;

  /** A generated backup, and the checksum of the ledger at its checkpoint. */
  public record Result(
      BackupLayout layout, long checkpointTs, long recordCount, StateChecksum checksum) {}

  private record TimedPosting(Posting posting, long startTs) {}

  /** A segment, and the amount by which its writes change the ledger's checksum. */
  private record GroupFlush(
      SyntheticBackupWriter.SealedSegment segment, StateChecksum checksumDelta) {}

  public LedgerBackupGenerator {
    if (groupCount < 1 || regionCount < groupCount || regionCount > MAX_REGION_COUNT) {
      throw new InvalidInputException(
          "expected 1 <= nodes <= regions <= %d: nodes=%d, regions=%d"
              .formatted(MAX_REGION_COUNT, groupCount, regionCount));
    }
  }

  /** Writes a new incarnation of {@code task} whose checkpoint is about the current time. */
  public Result generateBackup(ObjectStore store, TaskName task) {
    long startTs =
        Timestamps.fromInstant(Instant.now().minus(FLUSH_INTERVAL.multipliedBy(getFlushCount())));
    return writeBackup(
        store,
        new BackupLayout(task, IncarnationId.generate()),
        startTs,
        new GeneratedSnapshot.Content(List.of(), StateChecksum.EMPTY));
  }

  /** Adds a log and a checkpoint to a snapshot whose parts have all been written. */
  public Result generateBackup(ObjectStore store, GeneratedSnapshot snapshot) {
    return writeBackup(
        store, snapshot.getLayout(), snapshot.snapshotTs(), snapshot.readContent(store));
  }

  private long getFlushCount() {
    return Math.ceilDiv(load.duration().toMillis(), FLUSH_INTERVAL.toMillis());
  }

  private Result writeBackup(
      ObjectStore store, BackupLayout layout, long startTs, GeneratedSnapshot.Content snapshot) {
    long flushCount = getFlushCount();
    long paymentsPerFlush =
        Math.ceilDiv(
            load.writesPerSecond() * FLUSH_INTERVAL.toMillis(), 1000L * WRITES_PER_PAYMENT);
    long closedTs = startTs;
    var writer =
        new SyntheticBackupWriter(
            store,
            layout,
            startTs,
            IntStream.range(0, groupCount).mapToObj(this::createRegions).toList());
    var ledger = new SyntheticLedger(load.writesPerSecond(), seed);
    StateChecksum checksum = snapshot.checksum();
    for (long flush = 0; flush < flushCount; flush++) {
      List<List<TimedPosting>> postingsByGroup =
          generatePostings(ledger, closedTs, paymentsPerFlush);
      long flushTs = Timestamps.plus(closedTs, FLUSH_INTERVAL);
      List<GroupFlush> flushes =
          IntStream.range(0, groupCount)
              .parallel()
              .mapToObj(index -> sealSegment(writer, index, postingsByGroup.get(index), flushTs))
              .toList();
      var uploadGroups =
          Lists.partition(Lists.transform(flushes, GroupFlush::segment), SEGMENTS_PER_OBJECT);
      IntStream.range(0, uploadGroups.size())
          .parallel()
          .forEach(
              uploadGroup ->
                  writer.writeCombinedObject(
                      "uploader-" + uploadGroup, uploadGroups.get(uploadGroup), flushTs));
      checksum =
          flushes.stream().map(GroupFlush::checksumDelta).reduce(checksum, StateChecksum::plus);
      closedTs = flushTs;
    }
    return new Result(
        writer.publishCheckpoint(closedTs, snapshot.files()),
        closedTs,
        snapshot.checksum().keyCount() + flushCount * paymentsPerFlush * WRITES_PER_PAYMENT,
        checksum);
  }

  private List<List<TimedPosting>> generatePostings(
      SyntheticLedger ledger, long afterTs, long paymentCount) {
    List<List<TimedPosting>> postingsByGroup =
        Stream.<List<TimedPosting>>generate(ArrayList::new).limit(groupCount).toList();
    long stepTs = Timestamps.fromMillis(FLUSH_INTERVAL.toMillis()) / paymentCount;
    for (long index = 0; index < paymentCount; index++) {
      long startTs = afterTs + index * stepTs;
      for (Posting posting : ledger.applyPayment(startTs)) {
        int regionIndex =
            (int) ((Integer.toUnsignedLong(posting.account()) * regionCount) >>> Integer.SIZE);
        postingsByGroup.get(regionIndex % groupCount).add(new TimedPosting(posting, startTs));
      }
    }
    return postingsByGroup;
  }

  private static GroupFlush sealSegment(
      SyntheticBackupWriter writer, int groupIndex, List<TimedPosting> postings, long closedTs) {
    List<Change> changes = new ArrayList<>();
    StateChecksum delta = StateChecksum.EMPTY;
    for (TimedPosting timed : postings) {
      for (Write write : timed.posting().listWrites(timed.startTs())) {
        changes.add(new Change(write.key(), timed.startTs() + 1, write.value()));
        delta = delta.plus(write.computeChecksumDelta());
      }
    }
    return new GroupFlush(writer.sealSegment(groupIndex, changes.stream(), closedTs), delta);
  }

  /** Assigns regions round-robin, so that each segment spans the whole key space. */
  private RegionSet createRegions(int groupIndex) {
    return RegionSet.copyOf(
        IntStream.iterate(groupIndex, index -> index < regionCount, index -> index + groupCount)
            .mapToObj(index -> new KeyRange(getRegionStart(index), getRegionStart(index + 1)))
            .toList());
  }

  private Key getRegionStart(int regionIndex) {
    if (regionIndex == 0 || regionIndex == regionCount) {
      return regionIndex == 0 ? Key.MINIMUM : Key.MAXIMUM;
    }
    return LedgerKeys.getBalanceKey(
        (int) Math.ceilDiv((long) regionIndex << Integer.SIZE, regionCount));
  }
}
