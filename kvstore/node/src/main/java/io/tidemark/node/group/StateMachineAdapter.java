package io.tidemark.node.group;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.prometheus.metrics.core.datapoints.Timer;
import io.prometheus.metrics.core.metrics.Histogram;
import io.tidemark.api.RegionSet;
import io.tidemark.engine.GroupStateMachine;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandBatch;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.engine.storage.SstFiles;
import io.tidemark.engine.transaction.LockUsage;
import io.tidemark.replication.CommittedEntry;
import io.tidemark.replication.ReplicatedStateMachine;
import io.tidemark.replication.log.AttachmentFiles;
import io.tidemark.runtime.LatencyHistograms;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Lets Raft drive a {@link GroupStateMachine}. Each entry is a serialized {@link CommandBatch}. */
final class StateMachineAdapter implements ReplicatedStateMachine<List<CommandResult>> {
  private static final Histogram SNAPSHOT_SECONDS =
      LatencyHistograms.createBuilder("tidemark_node_snapshot_stall_seconds")
          .help("Time for which saving a Raft snapshot keeps a replica from applying entries.")
          .register();

  private final GroupStateMachine store;
  private final RecentDigests digests = new RecentDigests();
  private volatile RegionSet appliedRegions = RegionSet.EMPTY;
  private volatile LockUsage lockUsage = LockUsage.EMPTY;

  StateMachineAdapter(GroupStateMachine store) {
    this.store = store;
  }

  RegionSet getAppliedRegions() {
    return appliedRegions;
  }

  LockUsage getLockUsage() {
    return lockUsage;
  }

  RecentDigests getDigests() {
    return digests;
  }

  @Override
  public List<CommandResult> applyEntry(CommittedEntry entry) {
    try {
      CodedInputStream input = entry.data().newCodedInput();
      input.enableAliasing(entry.attachmentFile().isPresent()); // Other data outlives the entry.
      CommandBatch batch = CommandBatch.parseFrom(input);
      List<CommandResult> results = store.applyBatch(entry.index(), batch, entry.attachmentFile());
      cacheAppliedState();
      for (Command command : batch.getCommandsList()) {
        if (command.hasComputeDigest()) {
          digests.startDigest(entry.index(), command.getComputeDigest(), store);
          break;
        }
      }
      return results;
    } catch (IOException e) {
      throw new IllegalStateException("malformed Raft entry: index=" + entry.index(), e);
    }
  }

  /** Finds the SST file of an entry whose only command ingests one. */
  @Override
  public Optional<AttachmentFiles.Extent> locateAttachment(ByteString data) {
    CodedInputStream input = data.newCodedInput();
    input.enableAliasing(true);
    CommandBatch batch;
    try {
      batch = CommandBatch.parseFrom(input);
    } catch (IOException e) {
      throw new IllegalStateException("malformed Raft entry of " + data.size() + " bytes", e);
    }
    ByteString contents =
        batch.getCommandsCount() == 1 ? getFile(batch.getCommands(0)) : ByteString.EMPTY;
    if (contents.isEmpty()) {
      return Optional.empty();
    }
    // The command is the first field of the batch, and the file is the last field of the command.
    int endOffset =
        CodedOutputStream.computeMessageSize(
            CommandBatch.COMMANDS_FIELD_NUMBER, batch.getCommands(0));
    int offset = endOffset - contents.size();
    return data.substring(offset, endOffset)
            .asReadOnlyByteBuffer()
            .equals(contents.asReadOnlyByteBuffer())
        ? Optional.of(new AttachmentFiles.Extent(offset, contents.size()))
        : Optional.empty();
  }

  @Override
  public boolean hasEmbeddedChecksums(String name) {
    return SstFiles.isSstFile(name);
  }

  @Override
  public void verifyEmbeddedChecksums(Path file) throws IOException {
    SstFiles.verifyChecksums(file);
  }

  @Override
  public void prepareSnapshot() {
    store.flushMemtables();
  }

  @Override
  public Runnable startSnapshot(Path directory) throws IOException {
    try (Timer _ = SNAPSHOT_SECONDS.startTimer()) {
      return store.startSnapshot(directory);
    }
  }

  @Override
  public void loadSnapshot(Path directory) throws IOException {
    store.loadSnapshot(directory);
    cacheAppliedState();
  }

  private static ByteString getFile(Command command) {
    return command.hasIngestFile()
        ? command.getIngestFile().getContents()
        : command.getImportMovePage().getFile();
  }

  private void cacheAppliedState() {
    appliedRegions = store.getRegions();
    lockUsage = store.getStatus().lockUsage();
  }
}
