package io.tidemark.cli.backup;

import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.archive.storage.ObjectStores;
import picocli.CommandLine.Option;

/** The {@code --storage} option. */
public class StorageOption {
  @Option(
      names = "--storage",
      required = true,
      paramLabel = "URL",
      description = "The backup storage: s3://BUCKET/PREFIX or file:///DIRECTORY.")
  private String storageUrl;

  public final String getStorageUrl() {
    return storageUrl;
  }

  public final ObjectStore openStore() {
    return ObjectStores.open(storageUrl);
  }
}
