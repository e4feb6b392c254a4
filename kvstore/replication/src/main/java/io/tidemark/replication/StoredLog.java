package io.tidemark.replication;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import io.tidemark.replication.log.FileLogStorage;
import io.tidemark.replication.snapshot.CheckedRaftSnapshotStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The end of a stopped replica's log, including its snapshot.
 *
 * @param voters the last configuration, with both sets of a joint one. Empty without an entry.
 */
public record StoredLog(long lastTerm, long lastIndex, List<String> voters) {
  /** Reads the files in {@code directory}, and changes none. */
  static StoredLog readLog(ReplicaDirectory directory) throws IOException {
    SnapshotMeta snapshot =
        CheckedRaftSnapshotStorage.readNewestPosition(directory.getSnapshotPath());
    var lastId = new LogId(snapshot.getLastIncludedIndex(), snapshot.getLastIncludedTerm());
    List<PeerId> voters = new ArrayList<>();
    Stream.concat(snapshot.getPeersList().stream(), snapshot.getOldPeersList().stream())
        .map(PeerId::parsePeer)
        .forEach(voters::add);
    FileLogStorage.scanEntries(
        directory.getLogPath(),
        entry -> {
          if (entry.getId().getIndex() > snapshot.getLastIncludedIndex()) {
            lastId.setIndex(entry.getId().getIndex());
            lastId.setTerm(entry.getId().getTerm());
            updateVoters(voters, entry);
          }
        });
    return new StoredLog(
        lastId.getTerm(), lastId.getIndex(), PeerIds.toNodes(voters).stream().distinct().toList());
  }

  private static void updateVoters(List<PeerId> voters, LogEntry entry) {
    if (entry.getPeers() != null && !entry.getPeers().isEmpty()) {
      voters.clear();
      voters.addAll(entry.getPeers());
      voters.addAll(Objects.requireNonNullElse(entry.getOldPeers(), List.of()));
    }
  }
}
