package io.tidemark.feedcontract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.Shard;
import io.tidemark.api.source.ShardDirectory;
import io.tidemark.api.source.ShardedSource;
import io.tidemark.api.store.ShardedAdapter;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.window.WindowContents;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.WindowRepair;
import io.tidemark.coordinator.client.TaskOptions;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the contract on a store whose shards come and go, and tests the faults of single shards. */
public final class ShardedStoreTest extends BackupContract {
  private static final Map<String, MemoryShardedSource> SOURCES_BY_URL = new ConcurrentHashMap<>();
  private static final TaskName TASK = new TaskName("sharded");

  /** Connects the store of a running test. */
  public static final class Adapter implements ShardedAdapter {
    @Override
    public String getScheme() {
      return "sharded";
    }

    @Override
    public ShardedSource openSource(String url) {
      return SOURCES_BY_URL.get(url);
    }

    @Override
    public BatchTarget openTarget(String url) {
      throw new InvalidInputException("the store '%s' is no restore target".formatted(url));
    }
  }

  private final String url = "sharded://" + UUID.randomUUID();
  private final MemoryShardedSource source =
      SOURCES_BY_URL.computeIfAbsent(url, _ -> new MemoryShardedSource());
  private final Random shardRandom = new Random(1);
  private final Shard firstShard = source.addShard(shardRandom);
  private final Shard secondShard = source.addShard(shardRandom);

  @Override
  protected String getSourceUrl() {
    return url;
  }

  @Override
  protected void commitRandomTransaction(Random random) {
    if (random.nextInt(25) == 0) {
      source.changeRandomShard(random);
    }
    source.commitRandomWrites(random);
  }

  @Override
  protected List<Row> readState(long version) {
    return source.store.readRows(version, KeyRange.ALL);
  }

  @Test
  void refusesShardsThatOverlap() {
    var overlapping = new Shard(new GroupId(9), KeyRange.ALL, 0, OptionalLong.empty());

    assertThatThrownBy(() -> new ShardDirectory(1, List.of(firstShard, overlapping)))
        .hasMessageContaining("overlaps");
  }

  /** Each test starts with a task that has published. */
  @Nested
  class RunningTaskTest {
    @TempDir Path directory;
    @AutoClose private BackupCluster cluster;
    @AutoClose private ObjectStore store;
    private BackupLayout layout;

    @BeforeEach
    void startTask() throws Exception {
      cluster = new BackupCluster(directory, url);
      store =
          ObjectStores.open(
              Files.createDirectories(directory.resolve("storage")).toUri().toString());
      layout = cluster.startTask(TASK, TaskOptions.of(TASK, store.getUrl()));
      assertBackupCatchesUp();
    }

    @Test
    void refusesATimeBeforeTheLastPageOfTheSnapshot() {
      Backup backup = Backup.open(store, layout, Encryption.NONE);
      long earliestTs = backup.getEarliestTs();

      assertThat(earliestTs).isGreaterThan(backup.checkpoint().task().startTs());
      assertThat(
              WindowRepair.rebuildWindow(store, layout, Encryption.NONE).backup().getEarliestTs())
          .isEqualTo(earliestTs);
      assertThatThrownBy(
              () ->
                  new BackupReader(backup, SortResources.forProcess())
                      .computeChecksum(earliestTs - 1, KeyRanges.ALL))
          .hasMessageContaining("outside the restorable window");

      String name = backup.window().getSnapshots(0).getManifestName();
      String shortName = layout.getManifestName(backup.checkpoint().task().startTs());
      store.putImmutable(shortName, store.getObject(name).orElseThrow().content());
      Backup renamed =
          backup.pinWindow(
              WindowContents.createInitialWindow(backup.checkpoint().task().startTs(), shortName));
      assertThatThrownBy(
              () ->
                  new BackupReader(renamed, SortResources.forProcess())
                      .computeChecksum(earliestTs - 1, KeyRanges.ALL))
          .isInstanceOf(DamagedBackupException.class);
    }

    @Test
    void staysBelowTheAdditionOfAShardThatNobodyReports() {
      source.unreachableGroups.add(new GroupId(3));
      Shard added = source.addShard(shardRandom);

      assertStallsBelow(added.addedTs());
    }

    @Test
    void waitsForTheLogOfARemovedShard() {
      source.unreachableGroups.add(secondShard.group());
      long deleteTs = source.readTimestamp();
      source.store.deleteRange(deleteTs, secondShard.range());
      var _ = source.removeShard(secondShard);

      assertStallsBelow(deleteTs);
      source.unreachableGroups.add(secondShard.group());
      assertBackupCatchesUp();
    }

    @Test
    void failsTheTaskOfARestoredShardAndAcceptsANewOne() {
      source.restoreShard(secondShard);

      awaitFailure("shard 2 was restored or replaced");
      cluster.runCommand(client -> client.removeTask(TASK, BackupCluster.TIMEOUT));
      layout = cluster.startTask(TASK, TaskOptions.of(TASK, store.getUrl()));
      assertBackupCatchesUp();
    }

    @Test
    void failsTheTaskIfALogHasRolledOver() throws IOException {
      source.unreachableGroups.add(secondShard.group());
      cluster.replaceSidecar();
      cluster.replaceSidecar();
      source.discardLog(secondShard);
      source.unreachableGroups.clear();

      awaitFailure("the log has rolled over");
    }

    /** The log of the other shard goes on meanwhile. */
    private void assertStallsBelow(long timestamp) {
      for (int flushIndex = 0; flushIndex < 3; flushIndex++) {
        source.commitRandomWrites(shardRandom);
        long nowTs = source.readTimestamp();
        await()
            .atMost(BackupCluster.TIMEOUT)
            .until(() -> readCheckpoint().streams().get(firstShard.group()).last() > nowTs);
      }
      assertThat(readCheckpoint().findCheckpointTs().orElseThrow()).isLessThan(timestamp);
      source.unreachableGroups.clear();
      assertBackupCatchesUp();
    }

    private void assertBackupCatchesUp() {
      cluster.awaitCheckpoint(TASK);
      new BackupComparison(
              Backup.open(store, layout, Encryption.NONE),
              ShardedStoreTest.this::readState,
              new SortResources(directory, 16 << 20, 1),
              shardRandom)
          .assertBackupIsExact();
    }

    private void awaitFailure(String reason) {
      await()
          .atMost(BackupCluster.TIMEOUT)
          .until(() -> readCheckpoint().getState() == CheckpointState.FAILED);
      assertThat(readCheckpoint().lifecycle().toString()).contains(reason);
    }

    private Checkpoint readCheckpoint() {
      return new BackupCatalog(store).readCheckpoint(layout);
    }
  }
}
