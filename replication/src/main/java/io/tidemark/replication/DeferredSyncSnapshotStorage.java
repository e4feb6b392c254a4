package io.tidemark.replication;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Writes a snapshot's list of files only when the snapshot is complete. SOFAJRaft rewrites it after
 * each downloaded file, which takes quadratic time, although an incomplete download is discarded.
 */
final class DeferredSyncSnapshotStorage extends LocalSnapshotStorage {
  private final RaftOptions raftOptions;

  DeferredSyncSnapshotStorage(NodeOptions options) {
    super(options.getSnapshotUri(), options.getSnapshotTempUri(), options.getRaftOptions());
    raftOptions = options.getRaftOptions();
  }

  @Override
  public @Nullable SnapshotWriter create(boolean fromEmpty) {
    SnapshotWriter emptyWriter = super.create(/* fromEmpty= */ true);
    return emptyWriter == null ? null : new DeferredSyncWriter(emptyWriter.getPath());
  }

  private final class DeferredSyncWriter extends LocalSnapshotWriter {
    private boolean isClosing;

    DeferredSyncWriter(String path) {
      super(path, DeferredSyncSnapshotStorage.this, raftOptions);
    }

    @Override
    public boolean sync() throws IOException {
      return !isClosing || super.sync();
    }

    @Override
    public void close(boolean keepDataOnError) throws IOException {
      isClosing = true;
      super.close(keepDataOnError);
    }
  }
}
