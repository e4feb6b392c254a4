package io.tidemark.replication.snapshot;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.Endpoint;
import io.tidemark.protocol.DamagedFileException;
import io.tidemark.replication.transport.PeerCaller;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.ScrubSchedule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives SOFAJRaft snapshots whose files are checked at a start, on both ends of a transfer and in
 * the background. The files and the transfer protocol are compatible with SOFAJRaft's own storage.
 */
public final class CheckedRaftSnapshotStorage implements SnapshotStorage {
  private static final Logger logger = LoggerFactory.getLogger(CheckedRaftSnapshotStorage.class);

  private final RaftSnapshotContext context;
  private final PeerCaller caller;
  private final Executor executor;
  private @Nullable PeriodicTask scrubTask;

  /** {@code damageListener} learns of the damage that is found after the recovery. */
  public CheckedRaftSnapshotStorage(
      Path directory,
      Endpoint localEndpoint,
      EmbeddedChecksums embeddedChecksums,
      Consumer<Throwable> damageListener,
      PeerCaller caller,
      Executor executor) {
    var checker = new FileChecker(embeddedChecksums);
    context =
        new RaftSnapshotContext(
            new RaftSnapshotDirectory(directory, checker),
            checker,
            localEndpoint.toString(),
            damageListener);
    this.caller = caller;
    this.executor = executor;
  }

  /** Returns the position of the newest snapshot in {@code directory}, or one with index 0. */
  public static SnapshotMeta readNewestPosition(Path directory) throws IOException {
    List<Path> snapshots = RaftSnapshotDirectory.listSnapshots(directory);
    return snapshots.isEmpty()
        ? SnapshotMeta.getDefaultInstance()
        : StoredRaftSnapshot.readListing(snapshots.getLast()).getMeta();
  }

  /**
   * Opens the newest snapshot and returns its index, or 0 if there is none. Call it once, before
   * SOFAJRaft calls {@link #init}.
   *
   * @throws DamagedFileException if that snapshot is damaged
   */
  public long recoverSnapshot() throws IOException {
    return context.directory().recoverSnapshot();
  }

  /** Checks the files in the background until {@link #shutdown}. */
  public synchronized void startScrubbing(ScrubSchedule schedule) {
    // A virtual thread would occupy its carrier while the state machine checks a file natively.
    scrubTask =
        PeriodicTask.start(
            Thread.ofPlatform().name("snapshot-scrubber").daemon(),
            schedule.getStepInterval(),
            new RaftSnapshotScrubber(context, schedule)::runStep);
  }

  @Override
  public boolean init(Void options) {
    return true;
  }

  @Override
  public @Nullable SnapshotWriter create() {
    try {
      return new AssemblyWriter(context.directory());
    } catch (IOException e) {
      logger.error("Cannot start a snapshot", e);
      return null;
    }
  }

  @Override
  public @Nullable SnapshotReader open() {
    return context
        .directory()
        .retainCurrent()
        .map(snapshot -> new StoredRaftSnapshotReader(context, snapshot))
        .orElse(null);
  }

  @Override
  public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    var timeout = Duration.ofMillis(options.getNodeOptions().getRpcDefaultTimeout());
    var download =
        new RaftSnapshotDownload(context, new RemoteRaftSnapshot(caller, uri, timeout), executor);
    download.start();
    return download;
  }

  @Override
  public synchronized void shutdown() {
    if (scrubTask != null) {
      scrubTask.close();
    }
  }

  @Override
  public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean setFilterBeforeCopyRemote() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setSnapshotThrottle(SnapshotThrottle throttle) {
    throw new UnsupportedOperationException();
  }
}
