package io.tidemark.replication;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import io.tidemark.api.GroupId;
import io.tidemark.api.proto.AttachingEntry;
import io.tidemark.api.proto.FileLocation;
import io.tidemark.replication.log.AttachmentFiles;
import io.tidemark.replication.staging.FileEntry;
import io.tidemark.replication.staging.StagingArea;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Keeps an entry out of a follower's log until the follower has its file. A file is thus part of
 * its entry, and every guarantee of Raft covers it: a quorum has the file of a committed entry, and
 * a leader has those of its whole log. Never waits for the network.
 */
record AttachmentGate(
    GroupId group, StagingArea area, AttachmentFiles attachments, Supplier<LogId> snapshotLogId) {
  /** The downloads that one append starts. An append for a lagging follower can name hundreds. */
  private static final int MAX_DOWNLOADS = 4;

  /** Claims the files that {@code request} names, or else starts to download them. */
  boolean tryAdmitEntries(AppendEntriesRequest request) {
    List<FileLocation> sources = listUnlinkedFiles(request);
    if (sources.isEmpty()
        || area.tryClaimFiles(sources.stream().map(FileLocation::getFile).toList())) {
      return true;
    }
    // A request for a complete file postpones its expiry.
    int downloadCount = 0;
    for (int index = 0; index < sources.size() && downloadCount < MAX_DOWNLOADS; index++) {
      downloadCount += area.requestFile(sources.get(index)).isDone() ? 0 : 1;
    }
    return false;
  }

  /** Returns whether {@link #tryAdmitEntries} accesses the disk for {@code request}. */
  static boolean hasFileEntry(AppendEntriesRequest request) {
    return !findFileEntries(request).isEmpty();
  }

  private static Map<LogId, FileEntry> findFileEntries(AppendEntriesRequest request) {
    Map<LogId, FileEntry> entries = new LinkedHashMap<>();
    long index = request.getPrevLogIndex();
    int offset = 0;
    for (EntryMeta meta : request.getEntriesList()) {
      int endOffset = offset + Math.toIntExact(meta.getDataLen());
      var id = new LogId(++index, meta.getTerm());
      FileEntry.parseEntry(request.getData().substring(offset, endOffset))
          .ifPresent(entry -> entries.put(id, entry));
      offset = endOffset;
    }
    return entries;
  }

  private List<FileLocation> listUnlinkedFiles(AppendEntriesRequest request) {
    List<FileLocation> sources = new ArrayList<>();
    findFileEntries(request)
        .forEach(
            (id, entry) -> {
              if (id.getIndex() > snapshotLogId.get().getIndex() && !attachments.hasFile(id)) {
                sources.add(
                    FileLocation.newBuilder()
                        .setFile(entry.file())
                        .setNode(PeerIds.toNode(PeerId.parsePeer(request.getServerId())))
                        .setEntry(
                            AttachingEntry.newBuilder()
                                .setGroup(group.value())
                                .setIndex(id.getIndex())
                                .setTerm(id.getTerm()))
                        .build());
              }
            });
    return sources;
  }
}
