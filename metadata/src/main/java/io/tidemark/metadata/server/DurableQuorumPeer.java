package io.tidemark.metadata.server;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.ConcurrentHashMap;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/**
 * A ZooKeeper peer that syncs every snapshot. ZooKeeper syncs its log but not its first snapshot,
 * and refuses to start with a log and no snapshot, so a power loss could disable a whole new
 * ensemble.
 */
final class DurableQuorumPeer extends QuorumPeer {
  DurableQuorumPeer() throws SaslException {}

  @Override
  public void setTxnFactory(FileTxnSnapLog storage) {
    try {
      super.setTxnFactory(
          new FileTxnSnapLog(
              storage.getDataLogDir().getParentFile(), storage.getSnapDir().getParentFile()) {
            @Override
            public File save(
                DataTree tree, ConcurrentHashMap<Long, Integer> sessionTimeouts, boolean syncSnap)
                throws IOException {
              return super.save(tree, sessionTimeouts, /* syncSnap= */ true);
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
