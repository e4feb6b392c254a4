package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.catalog.IncarnationSelector;
import io.tidemark.compactor.AgentWrittenBackup.Group;
import io.tidemark.compactor.AgentWrittenBackup.Upload;
import io.tidemark.restore.read.ChangeFollower;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeFollowerTest extends MaintenanceFixture {
  private static final int MEMORY_BYTES = 512 << 10;
  private static final ByteString VALUE = ByteString.copyFromUtf8("secondary");

  private final List<Change> delivered = new ArrayList<>();
  private long fromTs = AgentWrittenBackup.START_TS;
  private KeyRanges ranges = KeyRanges.ALL;

  @AutoClose private ChangeFollower follower;

  @Test
  void readsEachObjectOnceAndListsOnlyTheEndOfTheLog() {
    source.runWorkload(5, 3);
    var observed = new ObservedObjectStore(store);
    startFollower(observed);
    assertFollowsToCheckpoint();

    for (int second = 0; second < 20; second++) {
      List<String> oldNames = source.listNames(source.layout.getLogDirectory());
      String oldestPosition = source.layout.getLogPosition(source.getNow().minusSeconds(1));
      observed.readNames.clear();
      observed.listingStarts.clear();
      source.runWorkload(1, 3);
      assertFollowsToCheckpoint();

      assertThat(observed.readNames).doesNotContainAnyElementsOf(oldNames);
      assertThat(observed.listingStarts).containsExactly(oldestPosition);
    }
  }

  @Test
  void deliversAStoredLockOnceAlthoughItsRecordArrivesLater() {
    source.runWorkload(1, 1);
    startFollower(store);
    OpenLock lock = source.highGroup.lockKey("secondary", VALUE);
    OpenLock aborted = source.highGroup.lockKey("undecided", VALUE);
    source.runWorkload(2, 1);
    assertFollowsToCheckpoint();

    long commitTs = source.lowGroup.commitPrimary("a-primary", lock);
    source.runWorkload(1, 1);
    assertFollowsToCheckpoint();
    assertThat(delivered).contains(lock.toChange(commitTs));

    source.highGroup.commitLock(lock, commitTs);
    source.runWorkload(2, 1);
    assertFollowsToCheckpoint();
    assertThat(delivered).noneMatch(change -> change.key().equals(aborted.key()));
  }

  @Test
  void deliversNothingThatIsProvenButUnpublished() {
    source.runWorkload(2, 2);
    startFollower(store);
    source.lowGroup.commitWrite("a-unpublished");
    source.advanceTime(Duration.ofSeconds(1));
    source.finishUpload(source.lowGroup.sealSegment());
    source.finishUpload(source.highGroup.sealSegment());
    assertFollowsToCheckpoint();

    source.publishCheckpoint(source.lowGroup, source.highGroup);
    assertFollowsToCheckpoint();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 100, 3600})
  void findsAnObjectThatAppearsBehindItsListing(int delaySeconds) {
    source.flushGroups(source.lowGroup, source.highGroup, source.emptyGroup);
    startFollower(store);
    Upload late = source.emptyGroup.sealSegment();
    source.advanceTime(Duration.ofSeconds(delaySeconds));
    source.runWorkload(2, 1);
    assertFollowsToCheckpoint();

    source.emptyGroup.regions = source.highGroup.regions;
    source.emptyGroup.commitWrite("n-moved");
    source.finishUpload(late);
    source.flushGroups(source.lowGroup, source.emptyGroup);
    assertFollowsToCheckpoint();
  }

  @Test
  void continuesAfterItsNextSegmentsWereCompactedAndDeleted() {
    source.runWorkload(2, 2);
    startFollower(store);
    assertFollowsToCheckpoint();
    source.runWorkload(17, 2);
    compactLog();
    source.runWorkload(2, 2);

    assertFollowsToCheckpoint();
  }

  @Test
  void stopsBeforeALostSegmentAndContinuesOnceItIsBack() {
    source.runWorkload(2, 2);
    startFollower(store);
    assertFollowsToCheckpoint();
    long intactTs = follower.getResolvedTs();
    source.runWorkload(1, 2);
    String name = source.listNames(source.layout.getLogDirectory()).getLast();
    byte[] content = readObject(name);
    overwriteObject(name, null);
    source.runWorkload(2, 2);

    assertThatThrownBy(this::readAllPeriods).isInstanceOf(DamagedBackupException.class);
    assertThat(follower.getResolvedTs()).isEqualTo(intactTs);
    assertDeliveredUpToResolvedTs();

    overwriteObject(name, content);
    assertFollowsToCheckpoint();
  }

  @Test
  void deliversAPeriodThatExceedsItsMemory() {
    source.runWorkload(1, 1);
    startFollower(store);
    assertFollowsToCheckpoint();
    for (int index = 0; index < 40; index++) {
      source.lowGroup.commitWrite("a" + index, ByteString.copyFrom(new byte[MEMORY_BYTES / 16]));
    }
    source.runWorkload(1, 1);
    assertFollowsToCheckpoint();

    source.runWorkload(1, 1);
    assertFollowsToCheckpoint();
  }

  @Test
  void startsAtATimeThatIsNotPublishedYet() {
    source.runWorkload(1, 2);
    fromTs = getTimestamp(3);
    startFollower(store);
    assertThat(follower.readNextPeriod(delivered::add, _ -> {})).isFalse();
    source.runWorkload(5, 2);

    assertFollowsToCheckpoint();
    assertThat(delivered).isNotEmpty();
  }

  @Test
  void refusesToSkipExpiredWrites() {
    source.runWorkload(2, 2);
    startFollower(store);
    assertFollowsToCheckpoint();
    source.runWorkload(12, 2);
    compactLog();
    var _ = createMaintainer().truncateWindow(source.openBackup(), getTimestamp(10));

    assertThatThrownBy(this::readAllPeriods).isInstanceOf(InvalidInputException.class);
    assertDeliveredUpToResolvedTs();
  }

  @Test
  void followsAChildThatContinuesAtTheResolvedTime() {
    source.runWorkload(3, 2);
    startFollower(store);
    assertFollowsToCheckpoint();
    source = source.continueBackup(follower.getResolvedTs());
    follower.followSuccessor();
    assertThat(follower.getLayout()).isNotEqualTo(source.layout);
    source.runWorkload(3, 2);

    follower.followSuccessor();
    assertFollowsToCheckpoint();
  }

  @Test
  void omitsTheWritesOfAParentAfterItsChildsBase() {
    source.runWorkload(6, 2);
    source = source.continueBackup(getTimestamp(3));
    source.runWorkload(3, 2);
    startFollower(store);

    assertFollowsToCheckpoint();
  }

  @Test
  void refusesAChildThatLacksDeliveredWrites() {
    source.runWorkload(6, 2);
    startFollower(store);
    assertFollowsToCheckpoint();
    source = source.continueBackup(getTimestamp(3));
    source.runWorkload(3, 2);

    assertThatThrownBy(follower::followSuccessor).hasMessageContaining("has its own history");
  }

  /** The reader has followed another storage, of which this one is a lagging copy. */
  @Test
  void refusesToResumeAtATimeThatOnlyALostParentHadPublished() {
    source.runWorkload(3, 2);
    long restoredTs = source.openBackup().getCheckpointTs();
    source = source.continueBackup(restoredTs);
    source.runWorkload(3, 2);

    assertThatThrownBy(() -> createFollower(store, restoredTs + 1))
        .hasMessageContaining("lacks any write of its parent");
    fromTs = restoredTs;
    startFollower(store);
    assertFollowsToCheckpoint();
  }

  /** Locks, reordered and repeated uploads, compaction, storage failures and restarts. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void deliversExactlyTheHistoryUnderRandomEvents(long seed) {
    var random = new Random(seed);
    ranges = seed % 2 == 0 ? KeyRanges.ALL : KeyRanges.of(KeyRange.ofUtf8("m", ""));
    var readsUntilFailure = new AtomicInteger(-1);
    var unreliable =
        new ObservedObjectStore(
            store,
            name -> {
              if (readsUntilFailure.getAndDecrement() == 0) {
                throw new UnavailableException("injected failure of " + name);
              }
            });
    source.runWorkload(1, 1);
    startFollower(unreliable);
    List<Runnable> dueSteps = new ArrayList<>();
    for (int round = 0; round < 60; round++) {
      List<Runnable> nextSteps = new ArrayList<>();
      dueSteps.forEach(Runnable::run);
      OpenLock lock = source.highGroup.lockKey("secondary-" + round, VALUE);
      long commitTs = source.lowGroup.commitPrimary("a-primary", lock);
      nextSteps.add(() -> source.highGroup.commitLock(lock, commitTs));
      uploadInRandomOrder(random, nextSteps);
      dueSteps = nextSteps;
      switch (random.nextInt(12)) {
        case 0 -> compactLog();
        case 1 -> restartFollower(unreliable);
        case 2, 3 -> {
          readsUntilFailure.set(random.nextInt(4));
          try {
            readAllPeriods();
          } catch (UnavailableException _) {
            assertDeliveredUpToResolvedTs();
          }
          readsUntilFailure.set(-1);
        }
        case 4, 5, 6 -> {} // The follower falls behind.
        default -> assertFollowsToCheckpoint();
      }
    }
    assertFollowsToCheckpoint();
  }

  private void uploadInRandomOrder(Random random, List<Runnable> nextSteps) {
    List<Upload> uploads = new ArrayList<>();
    for (int flush = random.nextInt(3); flush >= 0; flush--) {
      source.lowGroup.commitWrite("a" + random.nextInt(10));
      source.highGroup.commitWrite("n" + random.nextInt(10));
      source.advanceTime(Duration.ofMillis(100 + random.nextInt(900)));
      for (Group group : List.of(source.lowGroup, source.highGroup)) {
        uploads.add(group.sealSegment());
      }
    }
    Collections.shuffle(uploads, random);
    var _ = source.storeCombined(uploads.subList(0, 2));
    uploads.subList(2, uploads.size()).forEach(source::finishUpload);
    if (random.nextInt(3) == 0) {
      nextSteps.add(() -> source.finishUpload(uploads.getFirst())); // A hedged upload lands late.
    }
    source.publishCheckpoint(source.lowGroup, source.highGroup);
  }

  private void startFollower(ObjectStore storage) {
    follower = createFollower(storage, fromTs);
  }

  private void restartFollower(ObjectStore storage) {
    follower.close();
    follower = createFollower(storage, follower.getResolvedTs());
  }

  private ChangeFollower createFollower(ObjectStore storage, long afterTs) {
    return new ChangeFollower(
        new IncarnationSelector(storage, "memory", source.layout.task(), Optional.empty()),
        OptionalLong.of(afterTs),
        ranges,
        new SortResources(directory, MEMORY_BYTES, 2));
  }

  private void readAllPeriods() {
    while (follower.readNextPeriod(delivered::add, _ -> {})) {
      assertDeliveredUpToResolvedTs();
    }
  }

  private void assertFollowsToCheckpoint() {
    readAllPeriods();
    assertThat(follower.getResolvedTs()).isEqualTo(source.openBackup().getCheckpointTs());
    assertDeliveredUpToResolvedTs();
  }

  private void assertDeliveredUpToResolvedTs() {
    assertThat(delivered)
        .isEqualTo(
            source.history.stream()
                .filter(change -> fromTs < change.commitTs())
                .filter(change -> change.commitTs() <= follower.getResolvedTs())
                .filter(change -> ranges.contains(change.key()))
                .toList());
  }
}
