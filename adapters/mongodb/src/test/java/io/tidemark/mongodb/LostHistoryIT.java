package io.tidemark.mongodb;

import static io.tidemark.mongodb.TestData.callWhenAvailable;
import static io.tidemark.mongodb.TestData.runJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.mongodb.client.MongoClient;
import io.tidemark.api.source.Shard;
import io.tidemark.mongodb.capture.MongoSource;
import io.tidemark.mongodb.client.MongoUrl;
import io.tidemark.mongodb.demo.Bank;
import io.tidemark.mongodb.demo.LocalMongo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Backs up a replica set whose oplog rolls over while the backup is down. */
class LostHistoryIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void takesANewBaseSnapshotAndReportsTheGap() throws IOException {
    try (var servers = new LocalMongo(directory);
        var backup = new RunningBackup(directory)) {
      servers.startReplicaSet("small", 1, "--oplogSize", "5", "--syncdelay", "1");
      String url = servers.getReplicaSetUrl("small");
      MongoClient client = servers.getClient(url);
      runJson(client, "shop", "{insert: 'orders', documents: [{_id: 'before'}]}");
      backup.startBackup(url).checkSuccess();
      BsonDocument first =
          await()
              .atMost(RunningBackup.TIMEOUT)
              .until(
                  () -> backup.runTask("status").parseJson(),
                  status -> !status.getArray("source_logs").isEmpty());
      assertThat(
              first.getArray("source_logs").getFirst().asDocument().getString("shard").getValue())
          .isEqualTo("small");
      assertThat(first.isNull("gap")).isTrue();
      backup.runCluster("down").checkSuccess();
      long lastTs = backup.readCheckpointTs();
      runJson(client, "shop", "{insert: 'orders', documents: [{_id: 'during'}]}");
      long lostTs = Bank.readClusterTime(client);
      TestData.rollOverOplog(client, lostTs);

      RunningBackup.Result restarted = backup.startBackup(url).checkSuccess();

      BsonDocument second = backup.runTask("status").parseJson();
      assertThat(restarted.errors())
          .contains("No time after " + lastTs, "no longer has cluster time");
      assertThat(second.getString("state").getValue()).isEqualTo("running");
      assertThat(second.getDocument("gap").get("failed_incarnation"))
          .isEqualTo(first.get("incarnation"));
      assertThat(second.getDocument("gap").getString("after_ts").getValue())
          .isEqualTo(Long.toString(lastTs));
      String export = "export --namespace=shop.orders --to=";
      assertThat(backup.runOnStorage(export + lastTs).checkSuccess().output())
          .contains("before")
          .doesNotContain("during");
      assertThat(backup.runOnStorage(export + lostTs).status()).isNotZero();
      assertThat(
              backup
                  .runOnStorage(export + second.getString("checkpoint_ts").getValue())
                  .checkSuccess()
                  .output())
          .contains("before", "during");
      backup.runOnStorage("backup check --max-lag=1h").checkSuccess();
      RunningBackup.Result waited = backup.runTaskUnchecked("wait --until=" + lostTs);
      assertThat(waited.status()).isEqualTo(1);
      assertThat(waited.output() + waited.errors()).contains("has lost history");
      backup.runTask("wait --until=" + second.getString("checkpoint_ts").getValue());

      assertConversionFailsTask(backup, client, url);
    }
  }

  /** Inserts the document with which {@code addShard} makes a replica set a shard. */
  private static void assertConversionFailsTask(
      RunningBackup backup, MongoClient client, String url) {
    try (var source = new MongoSource(new MongoUrl(url))) {
      long beforeTs = callWhenAvailable(source::readTimestamp);
      Shard shard =
          callWhenAvailable(() -> source.readDirectory(beforeTs, Optional.empty()))
              .shards()
              .getFirst();
      runJson(
          client,
          "admin",
          "{insert: 'system.version', documents: [{_id: 'shardIdentity', shardName: 's0'}]}");
      long convertedTs = Bank.readClusterTime(client);

      RunningBackup.Result waited = backup.runTaskUnchecked("wait --until=now --timeout=3m");

      assertThat(waited.output() + waited.errors()).contains("has become a shard");
      assertThat(backup.runOnStorage("export --to=" + convertedTs).status()).isNotZero();
      assertThatThrownBy(
              () -> callWhenAvailable(() -> source.readDirectory(convertedTs, Optional.empty())))
          .hasMessageContaining("has become a shard");
      assertThatThrownBy(
              () -> TestData.readCommits(() -> source.openReader(shard, beforeTs), convertedTs))
          .hasMessageContaining("has become a shard");
    }
  }
}
