package io.tidemark.testkit.restore;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.admin.ClusterRestoreTarget;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.restore.catalog.BackupLocation;
import io.tidemark.restore.driver.RestoreDriver;
import io.tidemark.restore.driver.RestoreListener;
import io.tidemark.restore.driver.RestoreRequest;
import io.tidemark.restore.driver.RestoreResult;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;

/** A {@link RestoreDriver} with its own connections to a Tidemark cluster. */
public final class RestoreClient implements AutoCloseable {
  private final MetadataClient metadata;
  private final ChannelPool channels;
  private final TidemarkClient client;
  private final RestoreDriver driver;

  public RestoreClient(ClusterConfig target) {
    metadata = MetadataClient.connect(target);
    channels = new ChannelPool(target);
    client = TidemarkClient.connect(target, channels);
    driver =
        new RestoreDriver(new ClusterRestoreTarget(client, target, channels), metadata, channels);
  }

  /** Restores all of a task's ranges at {@code timestamp} into {@code target}. */
  @CanIgnoreReturnValue
  public static RestoreResult restoreBackup(
      ClusterConfig target, ObjectStore store, BackupLocation location, long timestamp) {
    try (var client = new RestoreClient(target)) {
      return client
          .getDriver()
          .runRestore(
              store,
              new RestoreRequest(location, new RecoveryTarget.At(timestamp), KeyRanges.ALL),
              RestoreListener.NONE);
    }
  }

  public RestoreDriver getDriver() {
    return driver;
  }

  @Override
  public void close() {
    client.close();
    channels.close();
    metadata.close();
  }
}
