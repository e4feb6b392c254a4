package io.tidemark.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.GroupId;
import io.tidemark.api.TidemarkException;
import io.tidemark.protocol.DamagedFileException;
import io.tidemark.replication.log.AttachmentFiles;
import io.tidemark.replication.snapshot.CheckedRaftSnapshotStorage;
import io.tidemark.replication.staging.FileEntry;
import io.tidemark.replication.transport.PeerCaller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Translates SOFAJRaft's callbacks, which arrive on the apply thread, into calls of the state
 * machine and the listener. Any thread may read the role and progress that they leave behind.
 */
final class StateMachineDriver<R> implements StateMachine {
  private static final Logger logger = LoggerFactory.getLogger(StateMachineDriver.class);

  /**
   * Attached bytes count this many times less toward a snapshot. They take no disk space of their
   * own, and each snapshot links every file that a restore has ingested so far.
   */
  private static final int ATTACHMENT_DISCOUNT_FACTOR = 16;

  /** The events that the replica itself acts on. */
  interface Observer {
    void onEntryApplied(int byteCount);

    boolean hasStoredEntry(LogId id);

    /** The leader or the configuration may have changed. */
    void onGroupChanged();
  }

  private final HostContext host;
  private final GroupId group;
  private final ReplicatedStateMachine<R> stateMachine;
  private final AttachmentFiles attachments;
  private final ReplicaListener listener;
  private final Observer observer;
  private volatile OptionalLong leaderTerm = OptionalLong.empty();
  private volatile Optional<String> leader = Optional.empty();
  private volatile long appliedIndex;
  private volatile LogId snapshotLogId = new LogId();

  StateMachineDriver(
      HostContext host,
      GroupId group,
      ReplicatedStateMachine<R> stateMachine,
      AttachmentFiles attachments,
      ReplicaListener listener,
      Observer observer) {
    this.host = host;
    this.group = group;
    this.stateMachine = stateMachine;
    this.attachments = attachments;
    this.listener = listener;
    this.observer = observer;
  }

  OptionalLong findLeaderTerm() {
    return leaderTerm;
  }

  Optional<String> findLeader() {
    return leader;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the last entry of the newest snapshot, or (0, 0) if there is none. */
  LogId getSnapshotLogId() {
    return snapshotLogId;
  }

  /** Returns the storage for the snapshots that this driver saves and loads. */
  CheckedRaftSnapshotStorage createSnapshotStorage(Path directory, PeerCaller caller) {
    return new CheckedRaftSnapshotStorage(
        directory,
        PeerIds.toPeerId(host.localNode()).getEndpoint(),
        stateMachine,
        listener::onDamage,
        caller,
        host.executor());
  }

  /** Shortens the stall of the next snapshot. Any thread but the apply thread may call it. */
  void prepareSnapshot() {
    try {
      stateMachine.prepareSnapshot();
    } catch (RuntimeException e) {
      logger.warn("Group {} cannot prepare a snapshot: {}", group, e.getMessage());
    }
  }

  /** SOFAJRaft catches an exception from this method, stops the node and calls {@link #onError}. */
  @Override
  public void onApply(Iterator entries) {
    for (; entries.hasNext(); entries.next()) {
      @SuppressWarnings("unchecked") // Only RaftReplica<R> attaches closures to entries.
      Proposal<R> proposal = (Proposal<R>) entries.done();
      ByteString data = UnsafeByteOperations.unsafeWrap(entries.getData());
      Optional<FileEntry> fileEntry = FileEntry.parseEntry(data);
      Optional<Path> attachmentFile = storeAttachment(entries, fileEntry);
      R result =
          stateMachine.applyEntry(
              new CommittedEntry(
                  entries.getIndex(),
                  fileEntry.map(FileEntry::payload).orElse(data),
                  attachmentFile));
      appliedIndex = entries.getIndex();
      if (proposal != null) {
        proposal.result().complete(result);
      }
      RaftMetrics.APPLIED_ENTRIES.inc();
      RaftMetrics.APPLIED_BYTES.inc(data.size());
      long byteCount = fileEntry.isPresent() ? fileEntry.get().file().getSizeBytes() : data.size();
      observer.onEntryApplied(
          Math.toIntExact(
              attachmentFile.isPresent() ? byteCount / ATTACHMENT_DISCOUNT_FACTOR : byteCount));
    }
  }

  private Optional<Path> storeAttachment(Iterator entries, Optional<FileEntry> fileEntry) {
    var id = new LogId(entries.getIndex(), entries.getTerm());
    try {
      return fileEntry.isPresent()
          ? Optional.of(
              attachments.linkAttachment(
                  id, fileEntry.get().file(), () -> observer.hasStoredEntry(id)))
          : attachments.storeAttachment(id, entries.getData());
    } catch (IOException e) {
      reportIfDamaged(e);
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    snapshotLogId = getLastLogId(writer.getCurrentMeta());
    startSnapshot(writer).whenComplete((_, failure) -> done.run(finishSnapshot(failure)));
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    // SOFAJRaft never closes the reader of a downloaded snapshot, which would keep its files.
    try (reader) {
      stateMachine.loadSnapshot(Path.of(reader.getPath()));
    } catch (IOException | RuntimeException e) {
      logger.error("Group {} cannot load the snapshot in {}", group, reader.getPath(), e);
      reportIfDamaged(e);
      return false;
    }
    snapshotLogId = getLastLogId(reader.load());
    appliedIndex = snapshotLogId.getIndex();
    RaftMetrics.LOADED_SNAPSHOTS.inc();
    return true;
  }

  @Override
  public void onLeaderStart(long term) {
    logger.info("Group {} is led by this node in term {}", group, term);
    leader = Optional.of(host.localNode());
    observer.onGroupChanged();
    leaderTerm = OptionalLong.of(term);
    RaftMetrics.LEADERSHIP_GAINS.inc();
    listener.onLeadershipGained(term);
  }

  @Override
  public void onLeaderStop(Status status) {
    // SOFAJRaft also reports the end of a term in which the leader never committed an entry.
    if (leaderTerm.isPresent()) {
      logger.info("Group {} is no longer led by this node: {}", group, status.getErrorMsg());
      leaderTerm = OptionalLong.empty();
      leader = Optional.empty();
    }
  }

  @Override
  public void onStartFollowing(LeaderChangeContext context) {
    leader = Optional.of(PeerIds.toNode(context.getLeaderId()));
    observer.onGroupChanged();
  }

  @Override
  public void onStopFollowing(LeaderChangeContext context) {
    leader = Optional.empty();
  }

  @Override
  public void onConfigurationCommitted(Configuration configuration) {
    observer.onGroupChanged();
  }

  @Override
  public void onError(RaftException error) {
    onLeaderStop(error.getStatus());
    listener.onFailure(
        new TidemarkException(
            "the replica of group %s failed: %s".formatted(group, error.getStatus()), error));
  }

  @Override
  public void onShutdown() {
    onLeaderStop(new Status(RaftError.ESHUTDOWN, "the replica is closed"));
  }

  private CompletableFuture<Void> startSnapshot(SnapshotWriter writer) {
    try {
      return CompletableFuture.runAsync(
          stateMachine.startSnapshot(Path.of(writer.getPath())), host.executor());
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** SOFAJRaft reports a failure of the state machine without its cause. */
  private void reportIfDamaged(Throwable failure) {
    if (DamagedFileException.isCauseOf(failure)) {
      listener.onDamage(failure);
    }
  }

  private static Status finishSnapshot(@Nullable Throwable failure) {
    if (failure != null) {
      // EIO would stop the replica, but the previous snapshot and the log are still intact.
      return new Status(RaftError.EAGAIN, "%s", failure);
    }
    RaftMetrics.SAVED_SNAPSHOTS.inc();
    return Status.OK();
  }

  private static LogId getLastLogId(SnapshotMeta snapshot) {
    return new LogId(snapshot.getLastIncludedIndex(), snapshot.getLastIncludedTerm());
  }
}
