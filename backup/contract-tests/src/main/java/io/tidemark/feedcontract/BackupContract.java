package io.tidemark.feedcontract;

import io.tidemark.api.TaskName;
import io.tidemark.api.source.Row;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.catalog.Backup;
import io.tidemark.compactor.BackupCopier;
import io.tidemark.compactor.BackupMaintainer;
import io.tidemark.compactor.MaintenanceSchedule;
import io.tidemark.coordinator.client.TaskOptions;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Backs up a store under a seeded workload, with a real coordinator and real sidecars. What the
 * backup restores must equal the store's own states, also after each step of maintenance and in a
 * copy. That tests the adapter's merge records, operators and range deletes.
 *
 * <p>The adapter must be registered as a service. The store has no other writer.
 */
public abstract class BackupContract {
  private static final TaskName TASK = new TaskName("contract");
  private static final int ROUND_COUNT = 4;
  private static final int TRANSACTIONS_PER_ROUND = 60;

  protected abstract String getSourceUrl();

  /**
   * Commits one transaction. Over many calls, use every kind of write that the store has, and add
   * and remove shards.
   */
  protected abstract void commitRandomTransaction(Random random);

  /**
   * Returns the rows that the store itself had at {@code version}, which is a timestamp for a
   * sharded source, in key order, without leases.
   */
  protected abstract List<Row> readState(long version);

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  public void restoresEveryTimeAfterMaintenance(
      long seed, boolean isEncrypted, @TempDir Path directory) throws Exception {
    var random = new Random(seed);
    String storageUrl = createStorage(directory, "storage");
    TaskOptions options = TaskOptions.of(TASK, storageUrl);
    Encryption encryption = Encryption.NONE;
    if (isEncrypted) {
      Path keysetFile = directory.resolve("keyset.json");
      Keysets.createKeyset(keysetFile);
      options = options.withEncryptionKeyset(keysetFile);
      encryption = Encryption.load(keysetFile);
    }
    var resources = new SortResources(directory, 16 << 20, 2);
    var config = new MaintenanceConfig(Duration.ofSeconds(1), Duration.ofDays(1), Duration.ZERO);
    var maintainer = new BackupMaintainer(config, resources);
    Consumer<Backup> compare =
        backup ->
            new BackupComparison(backup, this::readState, resources, random).assertBackupIsExact();
    commitTransactions(random);

    try (var cluster = new BackupCluster(directory, getSourceUrl());
        ObjectStore store = ObjectStores.open(storageUrl);
        ObjectStore copyStore = ObjectStores.open(createStorage(directory, "copy"))) {
      var layout = cluster.startTask(TASK, options);
      var copier =
          new BackupCopier(
              copyStore,
              Optional.empty(),
              new MaintenanceSchedule(maintainer, config, InstantSource.system()),
              resources);
      for (int round = 0; round < ROUND_COUNT; round++) {
        commitTransactions(random);
        if (round == 2) {
          cluster.replaceCoordinator();
        } else {
          cluster.replaceSidecar();
        }
        commitTransactions(random);
        cluster.awaitCheckpoint(TASK);

        Backup backup = Backup.open(store, layout, encryption);
        compare.accept(backup);
        if (round % 2 == 0) {
          compare.accept(copier.copyBackup(store, layout, encryption).copy());
        }
        backup = maintainer.compactLog(backup);
        if (round == 1) {
          backup = maintainer.addSnapshot(backup);
        } else if (round == 2) {
          backup = maintainer.truncateWindow(backup, backup.getCompactedTs());
        }
        var _ = maintainer.collectGarbage(backup);
        compare.accept(Backup.open(store, layout, encryption));
      }
    }
  }

  private static String createStorage(Path directory, String name) throws IOException {
    return Files.createDirectories(directory.resolve(name)).toUri().toString();
  }

  private void commitTransactions(Random random) {
    for (int index = 0; index < TRANSACTIONS_PER_ROUND; index++) {
      commitRandomTransaction(random);
    }
  }
}
