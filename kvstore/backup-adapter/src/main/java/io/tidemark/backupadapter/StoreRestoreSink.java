package io.tidemark.backupadapter;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.restore.RestoreSink;
import io.tidemark.engine.IngestFileWriter;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.IngestFile;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.ingest.FileReplicator;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds each SST file once, on this node, for all replicas of its group. */
public final class StoreRestoreSink implements RestoreSink {
  private static final Logger logger = LoggerFactory.getLogger(StoreRestoreSink.class);

  private final HostedGroups groups;
  private final ClusterRestoreTarget cluster;
  private final FileReplicator replicator;

  public StoreRestoreSink(
      HostedGroups groups, ClusterRestoreTarget cluster, FileReplicator replicator) {
    this.groups = groups;
    this.cluster = cluster;
    this.replicator = replicator;
  }

  @Override
  public void ingestVersions(String restoreId, GroupId group, Consumer<VersionWriter> producer) {
    ByteString contents = buildFile(producer);
    try {
      replicateFile(restoreId, group, contents);
    } catch (UnavailableException e) {
      logger.debug("Forwarding a file to the leader of group {}: {}", group, e.getMessage());
      cluster.ingestFile(restoreId, group, contents);
    }
  }

  @Override
  public long measureVersions(Consumer<VersionWriter> producer) {
    return buildFile(producer).size();
  }

  /** Replicates a file in a group that this node leads. */
  void replicateFile(String restoreId, GroupId group, ByteString contents) {
    var ingest = IngestFile.newBuilder().setRestoreId(restoreId).setContents(contents);
    replicator.replicateCommand(
        groups.getLedGroup(group), Command.newBuilder().setIngestFile(ingest), contents.size());
  }

  private static ByteString buildFile(Consumer<VersionWriter> producer) {
    try (var writer = new IngestFileWriter()) {
      producer.accept(
          (data, keyOffset, keyLength, valueLength, commitTs) ->
              writer.addVersion(
                  data, keyOffset, keyLength, data, keyOffset + keyLength, valueLength, commitTs));
      return writer.finishFile();
    }
  }
}
