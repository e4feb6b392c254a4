package io.tidemark.replication;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.List;

/** Adapts a leader's append to a follower whose snapshot is ahead of it. */
final class AppendRequests {
  private AppendRequests() {}

  /**
   * Returns {@code request} without the entries up to {@code snapshot}, which must be after its
   * {@code prev_log_index}. A snapshot holds only committed entries, so they match the leader's.
   */
  static AppendEntriesRequest skipSnapshotEntries(AppendEntriesRequest request, LogId snapshot) {
    List<EntryMeta> entries = request.getEntriesList();
    long coveredCount = snapshot.getIndex() - request.getPrevLogIndex();
    List<EntryMeta> skipped = entries.subList(0, (int) Math.min(coveredCount, entries.size()));
    int skippedBytes = Math.toIntExact(skipped.stream().mapToLong(EntryMeta::getDataLen).sum());
    return request.toBuilder()
        .setPrevLogIndex(snapshot.getIndex())
        .setPrevLogTerm(
            skipped.size() == coveredCount ? skipped.getLast().getTerm() : snapshot.getTerm())
        .clearEntries()
        .addAllEntries(entries.subList(skipped.size(), entries.size()))
        .setData(request.getData().substring(skippedBytes))
        .build();
  }
}
