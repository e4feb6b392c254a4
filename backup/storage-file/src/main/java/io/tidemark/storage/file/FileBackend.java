package io.tidemark.storage.file;

import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StorageBackend;
import io.tidemark.storage.StorageOptions;
import io.tidemark.storage.StorageUrl;
import io.tidemark.storage.StorageUrl.Directory;
import java.nio.file.Path;
import java.util.Optional;

/** A directory of a local or shared file system. */
public final class FileBackend implements StorageBackend {
  @Override
  public String getUrlSyntax() {
    return "file:///DIRECTORY";
  }

  @Override
  public Optional<StorageUrl> parseUrl(String url) {
    return url.startsWith("file:///") && url.indexOf('\0') < 0
        ? Optional.of(new Directory(Path.of(url.substring("file://".length())).normalize()))
        : Optional.empty();
  }

  @Override
  public ObjectStore openStore(StorageUrl url, StorageOptions options) {
    var store = new FileObjectStore(((Directory) url).path());
    if (options.requiresDurableReads()) {
      store.enableCheckpointSync();
    }
    return store;
  }
}
