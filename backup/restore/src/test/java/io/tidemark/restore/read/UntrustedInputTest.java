package io.tidemark.restore.read;

import static io.tidemark.restore.TestBackup.LAYOUT;
import static io.tidemark.restore.TestBackup.START_TS;
import static io.tidemark.restore.TestBackup.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.proof.UnprovenTimeException;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.VerificationRequest;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StoredObject;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Intact objects from a feed that broke its contract, and damaged responses for intact objects. */
class UntrustedInputTest {
  @TempDir private Path directory;
  private TestBackup backup;
  private TestBackup.Group group;

  @BeforeEach
  void createBackup() {
    backup = new TestBackup(directory, Encryption.NONE);
    backup.writeSnapshot(createPut("a", START_TS, "old"));
    group = backup.addGroup(1, KeyRange.ALL);
  }

  @Test
  void detectsTwoValuesOfOneVersion() {
    long commitTs = group.commitWrite("a", "first");
    group.addUntruncatedRecord(createPut("a", commitTs, "second"));
    long checkpointTs = flushAndPublish();
    BackupReader reader = createReader(backup.getStore());

    for (Runnable read :
        List.<Runnable>of(
            this::verifyBackup, () -> reader.computeChecksum(checkpointTs, KeyRanges.ALL))) {
      assertThatThrownBy(read::run)
          .isInstanceOf(DamagedBackupException.class)
          .hasMessageContaining("two different values for key 'a'");
    }
  }

  @Test
  void detectsRecordBelowAnEarlierWatermark() {
    long lateTs = backup.issueTimestamp();
    group.flushSegment();
    group.addUntruncatedRecord(createPut("b", lateTs, "late"));
    long checkpointTs = flushAndPublish();
    BackupReader reader = createReader(backup.getStore());

    for (Runnable read :
        List.<Runnable>of(
            this::verifyBackup, () -> reader.computeChecksum(checkpointTs, KeyRanges.ALL))) {
      assertThatThrownBy(read::run)
          .hasMessageContainingAll(".segment", "earlier watermarks")
          .isInstanceOfSatisfying(
              UnprovenTimeException.class, e -> assertThat(e.getProvenTs()).isEqualTo(lateTs - 1));
    }
  }

  @Test
  void anyOneDamagedResponseLeavesTheResultExact() {
    group.commitWrite("b", "v".repeat(1000));
    long checkpointTs = flushAndPublish();
    List<UnaryOperator<byte[]>> faults =
        List.of(
            bytes -> flipBit(bytes, 0),
            bytes -> flipBit(bytes, bytes.length - 1),
            bytes -> Arrays.copyOf(bytes, bytes.length / 2));

    for (UnaryOperator<byte[]> fault : faults) {
      var responseCount = new AtomicInteger(1);
      for (int damagedIndex = 0; damagedIndex < responseCount.get(); damagedIndex++) {
        responseCount.set(0);
        List<Change> state = new ArrayList<>();
        createReader(damageResponse(responseCount, damagedIndex, fault))
            .exportState(checkpointTs, KeyRanges.ALL, state::add);
        assertThat(state).isEqualTo(backup.getExpectedState(checkpointTs));
      }
      assertThat(responseCount).hasValueGreaterThan(4);
    }
  }

  private ObjectStore damageResponse(
      AtomicInteger responseCount, int damagedIndex, UnaryOperator<byte[]> fault) {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          Object result = method.invoke(backup.getStore(), arguments);
          if (!(result instanceof Optional<?> response)
              || response.isEmpty()
              || responseCount.getAndIncrement() != damagedIndex) {
            return result;
          }
          return Optional.of(
              response.get() instanceof StoredObject(byte[] content, String etag)
                  ? new StoredObject(fault.apply(content), etag)
                  : fault.apply((byte[]) response.get()));
        });
  }

  private static byte[] flipBit(byte[] bytes, int index) {
    bytes[index] ^= 1;
    return bytes;
  }

  private long flushAndPublish() {
    long checkpointTs = backup.issueTimestamp();
    group.flushSegment();
    backup.publishCheckpoint(checkpointTs);
    return checkpointTs;
  }

  private static BackupReader createReader(ObjectStore store) {
    return new BackupReader(
        Backup.open(store, LAYOUT, Encryption.NONE), SortResources.forProcess());
  }

  private void verifyBackup() {
    new BackupVerifier(VerificationRequest.FULL, SortResources.forProcess())
        .verifyBackup(backup.openBackup());
  }
}
