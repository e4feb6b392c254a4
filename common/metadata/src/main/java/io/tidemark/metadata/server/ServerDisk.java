package io.tidemark.metadata.server;

import static com.google.common.base.Preconditions.checkState;

import io.tidemark.api.TidemarkException;
import io.tidemark.runtime.file.LocalFiles;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.jute.Record;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ZooKeeper files in the data directory of a server that is not running. */
record ServerDisk(Path dataDirectory) {
  private static final Logger logger = LoggerFactory.getLogger(ServerDisk.class);

  /** The files are readable, but do not hold an unbroken history. */
  static final class DamageException extends TidemarkException {
    private static final long serialVersionUID = 1;

    DamageException(Path directory, Exception cause) {
      super("the metadata in %s is damaged: %s".formatted(directory, cause), cause);
    }
  }

  /**
   * Opens storage that syncs every snapshot. ZooKeeper syncs its log but not its first snapshot,
   * and refuses to start with a log and no snapshot, so a power loss could disable a whole new
   * ensemble.
   */
  FileTxnSnapLog openStorage() throws IOException {
    LocalFiles.restrictDirectory(getDatabaseDirectory());
    return new FileTxnSnapLog(dataDirectory.toFile(), dataDirectory.toFile()) {
      @Override
      public File save(
          DataTree tree, ConcurrentHashMap<Long, Integer> sessionTimeouts, boolean syncSnap)
          throws IOException {
        return super.save(tree, sessionTimeouts, /* syncSnap= */ true);
      }
    };
  }

  /** Replays the files as ZooKeeper will, or throws {@link DamageException}. */
  VoterState readState() throws IOException {
    FileTxnSnapLog storage = openStorage();
    try {
      var tree = new DataTree();
      storage.restore(tree, new ConcurrentHashMap<>(), new GapDetector(storage, tree));
      long zxid = tree.lastProcessedZxid;
      if (zxid < 0) {
        return new VoterState(readEpoch(QuorumPeer.ACCEPTED_EPOCH_FILENAME, 0), LogPosition.EMPTY);
      }
      long zxidEpoch = ZxidUtils.getEpochFromZxid(zxid);
      long currentEpoch = readEpoch(QuorumPeer.CURRENT_EPOCH_FILENAME, zxidEpoch);
      long acceptedEpoch = readEpoch(QuorumPeer.ACCEPTED_EPOCH_FILENAME, zxidEpoch);
      if (zxidEpoch > currentEpoch || currentEpoch > acceptedEpoch) {
        throw new IOException(
            "zxid 0x%x, current epoch %d and accepted epoch %d are out of order"
                .formatted(zxid, currentEpoch, acceptedEpoch));
      }
      return new VoterState(acceptedEpoch, new LogPosition(currentEpoch, zxid));
    } catch (FileNotFoundException | FileSystemException e) {
      throw e; // Such as a missing permission, which says nothing about the content.
    } catch (IOException | RuntimeException e) {
      throw new DamageException(getDatabaseDirectory(), e);
    } finally {
      storage.close();
    }
  }

  /** As {@link #readState}, but renames damaged files, so that the disk counts as empty. */
  VoterState readStateOrQuarantine() throws IOException {
    try {
      return readState();
    } catch (DamageException e) {
      Path destination = Files.createTempDirectory(dataDirectory, "damaged-");
      Files.move(getDatabaseDirectory(), destination.resolve(getDatabaseDirectory().getFileName()));
      LocalFiles.syncPath(dataDirectory);
      logger.error("Starting with an empty disk; the files are now in {}", destination, e);
      return VoterState.EMPTY;
    }
  }

  private Path getDatabaseDirectory() {
    return dataDirectory.resolve(FileTxnSnapLog.version + FileTxnSnapLog.VERSION);
  }

  private long readEpoch(String fileName, long defaultEpoch) throws IOException {
    Path file = getDatabaseDirectory().resolve(fileName);
    return Files.exists(file) ? Long.parseLong(Files.readString(file).strip()) : defaultEpoch;
  }

  /**
   * ZooKeeper takes a damaged record for the end of its file, and goes on with the next file. It
   * would then serve old data under a current zxid.
   */
  private static final class GapDetector implements FileTxnSnapLog.PlayBackListener {
    private final FileTxnSnapLog storage;
    private final DataTree tree;
    private long lastZxid;
    private boolean isEpochEndUnverified;
    private boolean matchedLastDigest = true;

    GapDetector(FileTxnSnapLog storage, DataTree tree) {
      this.storage = storage;
      this.tree = tree;
    }

    @Override
    public void onTxnLoaded(TxnHeader header, Record transaction, @Nullable TxnDigest digest) {
      lastZxid = Math.max(lastZxid, storage.getLastSnapshotInfo().zxid);
      long zxid = header.getZxid();
      if (zxid > lastZxid + 1) {
        checkState(
            ZxidUtils.getCounterFromZxid(zxid) == 1,
            "transactions are missing before zxid 0x%s",
            Long.toHexString(zxid));
        isEpochEndUnverified = true;
      }
      lastZxid = Math.max(lastZxid, zxid);
      if (digest == null) {
        return;
      }
      // No zxid tells where an epoch ended, but the next digest shows a change that was skipped. It
      // means nothing while the replay is still behind a snapshot that was taken during writes.
      boolean matchesDigest = digest.getTreeDigest() == tree.getTreeDigest();
      checkState(
          matchesDigest || !isEpochEndUnverified || !matchedLastDigest,
          "transactions are missing before the epoch of zxid 0x%s",
          Long.toHexString(zxid));
      isEpochEndUnverified = false;
      matchedLastDigest = matchesDigest;
    }
  }
}
