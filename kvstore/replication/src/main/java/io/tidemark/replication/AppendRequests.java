package io.tidemark.replication;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.List;

/** Inspects and rewrites a leader's appends. */
final class AppendRequests {
  private AppendRequests() {}

  static long getLastIndex(AppendEntriesRequest request) {
    return request.getPrevLogIndex() + request.getEntriesCount();
  }

  /** Returns whether {@code request} has the entries after {@code previous}, in the same term. */
  static boolean isSuccessor(AppendEntriesRequest request, AppendEntriesRequest previous) {
    return request.getEntriesCount() > 0
        && request.getTerm() == previous.getTerm()
        && request.getPrevLogIndex() == getLastIndex(previous);
  }

  /** Returns one append with the entries of {@code requests}, each of which succeeds the last. */
  static AppendEntriesRequest mergeAppends(List<AppendEntriesRequest> requests) {
    AppendEntriesRequest.Builder merged = requests.getFirst().toBuilder();
    for (AppendEntriesRequest request : requests.subList(1, requests.size())) {
      merged
          .addAllEntries(request.getEntriesList())
          .setData(merged.getData().concat(request.getData()))
          .setCommittedIndex(request.getCommittedIndex());
    }
    return merged.build();
  }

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
