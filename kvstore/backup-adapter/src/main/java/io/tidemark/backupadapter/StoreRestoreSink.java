package io.tidemark.backupadapter;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.IngestFileRequest;
import io.tidemark.api.restore.ImageSink;
import io.tidemark.api.restore.RestoreSink;
import io.tidemark.engine.ImageOverlays;
import io.tidemark.engine.IngestFileWriter;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.IngestFile;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.ingest.FileStager;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds each SST file once, on this node, for all replicas of its group. */
public final class StoreRestoreSink implements RestoreSink, ImageSink {
  private static final Logger logger = LoggerFactory.getLogger(StoreRestoreSink.class);

  /** For a file inside a Raft entry, which must replicate well within an election timeout. */
  private static final long MAX_INLINE_ROW_BYTES = 4_000_000;

  /**
   * The rows of one file. A file is built in memory outside the heap, and a restore builds about
   * two for each core at a time.
   */
  private static final long MAX_STAGED_ROW_BYTES =
      Math.clamp(
          Runtime.getRuntime().maxMemory()
              / 4
              / (2 * Runtime.getRuntime().availableProcessors() + 4),
          MAX_INLINE_ROW_BYTES,
          128L << 20);

  private final HostedGroups groups;
  private final ClusterRestoreTarget cluster;
  private final FileStager stager;

  public StoreRestoreSink(HostedGroups groups, ClusterRestoreTarget cluster, FileStager stager) {
    this.groups = groups;
    this.cluster = cluster;
    this.stager = stager;
  }

  @Override
  public void ingestVersions(String restoreId, GroupId group, Consumer<VersionWriter> producer) {
    var request = IngestFileRequest.newBuilder().setRestoreId(restoreId).setGroup(group.value());
    if (stager.isEnabled()) {
      IngestFileSequence.buildFiles(
          producer, MAX_STAGED_ROW_BYTES, file -> stageFile(request, file));
    } else {
      IngestFileSequence.buildFiles(
          producer,
          MAX_INLINE_ROW_BYTES,
          file -> sendToLeader(request.setContents(file.finishFile()).build()));
    }
  }

  @Override
  public long measureVersions(Consumer<VersionWriter> producer) {
    var byteCount = new AtomicLong();
    IngestFileSequence.buildFiles(
        producer,
        MAX_STAGED_ROW_BYTES,
        file -> byteCount.addAndGet(file.finishInPlace().toFile().length()));
    return byteCount.get();
  }

  @Override
  public Optional<ImageSink> findImageSink() {
    return stager.isEnabled() ? Optional.of(this) : Optional.empty();
  }

  @Override
  public String getFormatName() {
    return StoreImageFormat.NAME;
  }

  @Override
  public StateChecksum ingestImage(
      String restoreId, GroupId group, InputStream image, long sizeBytes, List<Change> changes) {
    var request = IngestFileRequest.newBuilder().setRestoreId(restoreId).setGroup(group.value());
    changes.forEach(change -> request.addOverlay(ImageOverlays.encodeChange(change)));
    var replacedChecksum = new AtomicReference<>(StateChecksum.EMPTY);
    stager.stageFile(
        group,
        image,
        sizeBytes + changes.stream().mapToLong(Change::getLogicalBytes).sum(),
        source -> {
          Path file = stager.transfers().getStagingArea().findFile(source.getFile()).orElseThrow();
          replacedChecksum.set(ImageOverlays.computeReplacedChecksum(file, changes));
          sendToLeader(request.setStagedFile(source).build());
        });
    return requireNonNull(replacedChecksum.get());
  }

  /** Replicates a file in a group that this node leads. */
  void replicateFile(IngestFileRequest request) {
    HostedGroup group = groups.getLedGroup(new GroupId(request.getGroup()));
    var ingest = IngestFile.newBuilder().setRestoreId(request.getRestoreId());
    if (request.hasStagedFile()) {
      ingest.setAttachmentChecksum(request.getStagedFile().getFile().getChecksum());
      ingest.addAllOverlay(request.getOverlayList());
      group.executeFileCommand(Command.newBuilder().setIngestFile(ingest), request.getStagedFile());
    } else {
      ingest.setContents(request.getContents());
      stager
          .replicator()
          .replicateCommand(
              group, Command.newBuilder().setIngestFile(ingest), request.getContents().size());
    }
  }

  private void stageFile(IngestFileRequest.Builder request, IngestFileWriter file) {
    IngestFileSequence.readFile(
        file,
        (contents, sizeBytes) ->
            stager.stageFile(
                new GroupId(request.getGroup()),
                contents,
                sizeBytes,
                source -> sendToLeader(request.setStagedFile(source).build())));
  }

  private void sendToLeader(IngestFileRequest request) {
    try {
      replicateFile(request);
    } catch (UnavailableException e) {
      logger.debug(
          "Forwarding a file to the leader of group {}: {}", request.getGroup(), e.getMessage());
      cluster.ingestFile(request);
    }
  }
}
