package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.compactor.AgentWrittenBackup.Upload;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads a narrow range from combined objects whose blocks all span it. */
class UncompactedNarrowReadTest extends MaintenanceFixture {
  private static final KeyRanges RANGES = KeyRanges.of(KeyRange.ofUtf8("c", "d"));
  private static final int MEMORY_BYTES = 1 << 20;

  private final Random random = new Random(1);

  /** Half of the memory holds 24 of the small objects, but only 4 requests for the large ones. */
  @ParameterizedTest
  @CsvSource({"1000, 24", "70000, 4"})
  void limitsRequestsInFlightByTheirSize(int valueBytes, int expectedRequestCount) {
    for (int index = 0; index < 48; index++) {
      var _ = source.storeCombined(List.of(sealSegment(valueBytes), sealSegment(valueBytes)));
    }
    source.flushGroups(source.lowGroup, source.highGroup);
    var startedRequests = new CountDownLatch(expectedRequestCount);
    var requestCount = new AtomicInteger();
    var maxRequestCount = new AtomicInteger();
    var slowStore =
        new ObservedObjectStore(
            store,
            name -> {
              if (name.endsWith(".combined.segment")) {
                maxRequestCount.accumulateAndGet(requestCount.incrementAndGet(), Math::max);
                startedRequests.countDown();
                var _ =
                    Uninterruptibles.awaitUninterruptibly(startedRequests, Duration.ofSeconds(5));
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
                requestCount.decrementAndGet();
              }
            });

    assertThat(readChanges(slowStore)).isEqualTo(listExpectedChanges());
    assertThat(maxRequestCount).hasValue(expectedRequestCount);
  }

  @Test
  void readsTheFirstCombinedObjectWithTwoRequests() {
    List<Upload> segments = new ArrayList<>();
    for (int index = 0; index < 16; index++) {
      segments.add(sealSegment(6000));
    }
    String name = source.storeCombined(segments);
    source.flushGroups(source.lowGroup, source.highGroup);
    var observedStore = new ObservedObjectStore(store);

    assertThat(readChanges(observedStore)).isEqualTo(listExpectedChanges());
    assertThat(observedStore.readNames).filteredOn(name::equals).hasSizeBetween(1, 2);
  }

  /** Blocks share a buffer, except the largest one. */
  @Test
  void readsNoRecordOfAPreviousLargerBlock() {
    List<Upload> segments = new ArrayList<>(List.of(sealSegment(300_000)));
    for (int recordCount = 20; recordCount > 0; recordCount--) {
      source.lowGroup.commitWrite("a", createValue(10));
      for (int index = 0; index < recordCount; index++) {
        source.lowGroup.commitWrite("c", createValue(10));
      }
      segments.add(source.lowGroup.sealSegment());
    }
    var _ = source.storeCombined(segments);
    source.flushGroups(source.lowGroup, source.highGroup);
    Backup backup = source.openBackup();

    assertThat(readChanges(store)).isEqualTo(listExpectedChanges());
    assertThat(createReader(backup).proveState(backup.getCheckpointTs(), RANGES).recordCount())
        .isEqualTo(listExpectedChanges().size());
  }

  @Test
  void failsIfAnyByteOfACombinedObjectIsDamaged() {
    Upload first = sealSegment(10);
    OpenLock lock = source.lowGroup.lockKey("c-locked", createValue(10));
    source.lowGroup.commitPrimary("e", lock);
    String name = source.storeCombined(List.of(first, sealSegment(10)));
    source.flushGroups(source.lowGroup, source.highGroup);
    assertThat(readChanges(store)).hasSize(3).isEqualTo(listExpectedChanges());

    byte[] content = readObject(name);
    for (int index = 0; index < content.length; index++) {
      byte[] damaged = content.clone();
      damaged[index] ^= 1;
      overwriteObject(name, damaged);
      assertThatThrownBy(() -> readChanges(store), "byte %d", index)
          .isInstanceOf(DamagedBackupException.class);
    }
    overwriteObject(name, null);
    assertThatThrownBy(() -> readChanges(store)).isInstanceOf(DamagedBackupException.class);
  }

  private Upload sealSegment(int valueBytes) {
    source.advanceTime(Duration.ofMillis(160));
    source.lowGroup.commitWrite("a", createValue(10));
    source.lowGroup.commitWrite("c", createValue(valueBytes));
    source.lowGroup.commitWrite("k", createValue(10));
    return source.lowGroup.sealSegment();
  }

  private ByteString createValue(int valueBytes) {
    byte[] value = new byte[valueBytes];
    random.nextBytes(value);
    return ByteString.copyFrom(value);
  }

  private BackupReader createReader(Backup backup) {
    return new BackupReader(backup, new SortResources(directory, MEMORY_BYTES, 1));
  }

  private List<Change> readChanges(ObjectStore objectStore) {
    Backup backup = Backup.open(objectStore, source.layout, Encryption.NONE);
    List<Change> changes = new ArrayList<>();
    createReader(backup)
        .exportChanges(AgentWrittenBackup.START_TS, backup.getCheckpointTs(), RANGES, changes::add);
    return changes;
  }

  private List<Change> listExpectedChanges() {
    return source.history.stream().filter(change -> RANGES.contains(change.key())).toList();
  }
}
