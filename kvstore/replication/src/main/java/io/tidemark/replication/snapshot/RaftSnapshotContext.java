package io.tidemark.replication.snapshot;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import io.tidemark.protocol.DamagedFileException;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * What the readers, downloads and scrubber of one replica's snapshots share.
 *
 * @param localAddress this replica's endpoint in SOFAJRaft
 */
record RaftSnapshotContext(
    RaftSnapshotDirectory directory,
    FileChecker checker,
    String localAddress,
    Consumer<Throwable> damageListener) {

  /** Checks every byte of {@code file}. Damage is both reported and thrown. */
  void verifyStoredFile(StoredRaftSnapshot snapshot, LocalSnapshotPbMeta.File file)
      throws IOException {
    try {
      checker.verifyFile(file, snapshot.getDirectory().resolve(file.getName()));
    } catch (IOException e) {
      if (DamagedFileException.isCauseOf(e)) {
        damageListener.accept(e);
      }
      throw e;
    }
  }
}
