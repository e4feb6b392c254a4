package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.VerificationRequest;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StoredObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads, intact and damaged, backups that a real cluster wrote. Each fixture has one in clear and
 * one encrypted. Those of {@code v1} have a region move and a key rotation, and those of {@code v2}
 * have combined objects. {@code v2-paged} is {@code v1} with its manifests rewritten as pages and
 * separate replay states. {@code checksums.txt} has the checksum after each commit. Never
 * regenerate a fixture: add another.
 */
@ParameterizedClass
@ValueSource(strings = {"v1", "v2", "v2-paged"})
class StoredFormatTest {
  private final Path fixtureDirectory;

  @TempDir private Path directory;
  private ObjectStore store;
  private final NavigableMap<Long, StateChecksum> sourceChecksums = new TreeMap<>();

  StoredFormatTest(String version) {
    fixtureDirectory = Path.of("../restore/src/test/resources/fixtures", version).toAbsolutePath();
  }

  @BeforeEach
  void copyFixture() throws IOException {
    store = ObjectStores.open("file://" + directory);
    copyObjects(fixtureDirectory);
    for (String line : Files.readAllLines(fixtureDirectory.resolve("checksums.txt"))) {
      String[] fields = line.split(" ");
      sourceChecksums.put(Long.parseLong(fields[0]), StateChecksum.parse(fields[1]));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "encrypted"})
  void restoresEveryRecordedTime(String task) {
    BackupLocation location = locateBackup(task);

    verifyBackup(location);
    listTargets(location).forEach(target -> assertExact(location, target));
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "encrypted"})
  void isExactOrReportsDamageWhateverHappensToAnObject(String task) throws IOException {
    BackupLocation location = locateBackup(task);
    List<RecoveryTarget> targets = listTargets(location);
    List<String> names =
        listNames(location, "").stream()
            .filter(name -> !name.contains("/audit/") && !name.endsWith("/keys"))
            .toList();

    for (String name : names) {
      byte[] original = readContent(name);
      for (Optional<byte[]> content : listDamagedContents(name, names)) {
        replaceContent(name, content);
        long failedCount =
            targets.stream()
                .filter(target -> reportsDamage(() -> assertExact(location, target)))
                .count();
        // Only a segment can be redundant, and then no read fails.
        if (failedCount > 0 || !name.endsWith(".segment")) {
          assertThat(reportsDamage(() -> verifyBackup(location)))
              .as("verify detects damage to %s", name)
              .isTrue();
        }
      }
      replaceContent(name, Optional.of(original));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "encrypted"})
  void staysExactThroughCurrentMaintenance(String task) {
    BackupLocation location = locateBackup(task);
    var maintainer =
        new BackupMaintainer(
            MaintenanceConfig.loadDefaults().withGracePeriod(Duration.ZERO),
            new SortResources(directory, 1 << 20, 1));

    Backup maintained = maintainer.addSnapshot(maintainer.compactLog(openBackup(location)));

    assertThat(maintainer.collectGarbage(maintained).objectCount()).isPositive();
    restoresEveryRecordedTime(task);
  }

  /** {@code v4-recent} has two recent logs of each backup of {@code v2}. */
  @ParameterizedTest
  @ValueSource(strings = {"plain", "encrypted"})
  void readsRecentLogsInPlaceOfTheSegments(String task) throws IOException {
    assumeThat(fixtureDirectory.getFileName()).hasToString("v2");
    BackupLocation location = locateBackup(task);
    copyObjects(fixtureDirectory.resolveSibling("v4-recent"));
    store.deleteObjects(listNames(location, "log/"));

    for (RecoveryTarget target : listTargets(location)) {
      assertExact(location, target);
    }
  }

  @Test
  void latestProvableUsesEarlierSnapshotIfTheNewestIsDamaged() {
    BackupLocation location = locateBackup("plain");
    Backup backup = openBackup(location);
    store.deleteObjects(
        listNames(
            location,
            "snapshot/" + backup.findSnapshot(backup.getCheckpointTs()).getSnapshotTs() + "/"));

    assertThat(reportsDamage(() -> assertExact(location, new RecoveryTarget.Latest()))).isTrue();
    assertThat(assertExact(location, new RecoveryTarget.LatestProvable()))
        .isEqualTo(backup.getCheckpointTs());
  }

  private List<RecoveryTarget> listTargets(BackupLocation location) {
    long earliestTs = openBackup(location).getEarliestTs();
    List<RecoveryTarget> targets =
        Lists.newArrayList(new RecoveryTarget.Latest(), new RecoveryTarget.LatestProvable());
    sourceChecksums
        .keySet()
        .forEach(commitTs -> targets.add(new RecoveryTarget.At(Math.max(commitTs, earliestTs))));
    return targets;
  }

  /** Deleted, emptied, truncated, corrupted at three offsets, and replaced by another object. */
  private List<Optional<byte[]>> listDamagedContents(String name, List<String> allNames) {
    byte[] original = readContent(name);
    List<Optional<byte[]>> contents =
        Lists.newArrayList(
            Optional.empty(),
            Optional.of(new byte[0]),
            Optional.of(Arrays.copyOf(original, original.length - 1)));
    for (int offset : List.of(0, original.length / 2, original.length - 1)) {
      byte[] corrupt = original.clone();
      corrupt[offset] ^= 1;
      contents.add(Optional.of(corrupt));
    }
    allNames.stream()
        .filter(
            other ->
                !other.equals(name) && (other.endsWith(".snapshot") || other.endsWith("manifest")))
        .forEach(other -> contents.add(Optional.of(readContent(other))));
    return contents;
  }

  /** Returns the time that {@code target} resolves to. */
  @CanIgnoreReturnValue
  private long assertExact(BackupLocation location, RecoveryTarget target) {
    var point = RecoveryPoint.resolveTarget(store, location, target, KeyRanges.ALL);
    assertThat(createReader(point.backup()).computeChecksum(point.timestamp(), point.ranges()))
        .isEqualTo(sourceChecksums.floorEntry(point.timestamp()).getValue());
    return point.timestamp();
  }

  private void verifyBackup(BackupLocation location) {
    Backup backup = openBackup(location);
    new BackupVerifier(VerificationRequest.FULL, SortResources.forProcess()).verifyBackup(backup);
  }

  private static boolean reportsDamage(Runnable read) {
    try {
      read.run();
      return false;
    } catch (DamagedBackupException e) {
      return true;
    }
  }

  private BackupLocation locateBackup(String task) {
    BackupLayout layout =
        Iterables.getOnlyElement(new BackupCatalog(store).listIncarnations(new TaskName(task)));
    return new BackupLocation(
        "file://" + directory,
        layout,
        task.equals("encrypted") ? fixtureDirectory.resolve("test-only-keyset.json") : null);
  }

  private Backup openBackup(BackupLocation location) {
    return Backup.open(store, location.layout(), Encryption.load(location.keysetFile()));
  }

  private BackupReader createReader(Backup backup) {
    return new BackupReader(backup, new SortResources(directory, 1 << 20, 1));
  }

  private List<String> listNames(BackupLocation location, String subdirectory) {
    return store
        .listObjects(location.layout().getRootDirectory() + subdirectory)
        .map(ObjectSummary::name)
        .toList();
  }

  private void copyObjects(Path fixture) throws IOException {
    try (ObjectStore source = ObjectStores.open("file://" + fixture.resolve("storage"))) {
      for (ObjectSummary object : source.listObjects("").toList()) {
        replaceContent(object.name(), source.getObject(object.name()).map(StoredObject::content));
      }
    }
  }

  private byte[] readContent(String name) {
    return store.getObject(name).orElseThrow().content();
  }

  private void replaceContent(String name, Optional<byte[]> content) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
    if (content.isPresent()) {
      MoreFiles.createParentDirectories(directory.resolve(name));
      Files.write(directory.resolve(name), content.get());
    }
  }
}
