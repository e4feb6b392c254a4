package io.tidemark.agent;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.Watermark;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;

/** Changelogs in memory, each for a group that reports the whole key space. Thread-safe. */
public final class InMemoryFeed implements ChangeFeed {
  public final Set<GroupId> ledGroups = ConcurrentHashMap.newKeySet();
  public final Set<GroupId> unavailableGroups = ConcurrentHashMap.newKeySet();

  public final AtomicBoolean failsNextRead = new AtomicBoolean();

  private final ListMultimap<GroupId, Change> changelogs = ArrayListMultimap.create();
  private final Table<GroupId, IncarnationId, Long> cursors = HashBasedTable.create();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private long lastTs = Timestamps.fromMillis(1000);

  /** Commits one write and returns it. */
  public synchronized Change commitWrite(GroupId group, String key) {
    var change = new Change(Key.ofUtf8(key), ++lastTs, ByteString.copyFromUtf8("value"));
    changelogs.put(group, change);
    return change;
  }

  /** Appends a record that may break the feed's contract. */
  public synchronized void appendChange(GroupId group, Change change) {
    changelogs.put(group, change);
  }

  public void startLeading(GroupId group) {
    ledGroups.add(group);
    listeners.forEach(Runnable::run);
  }

  public synchronized long getCursor(GroupId group, IncarnationId incarnation) {
    return cursors.row(group).getOrDefault(incarnation, 0L);
  }

  @Override
  public Set<GroupId> listLedGroups() {
    return Set.copyOf(ledGroups);
  }

  @Override
  public void addLeadershipListener(Runnable listener) {
    listeners.add(listener);
  }

  @Override
  public OffsetRange openStream(
      GroupId group, IncarnationId incarnation, long registryVersion, long baselineTs) {
    return new OffsetRange(0, getCursor(group, incarnation));
  }

  @Override
  public synchronized Watermark closeTimestamp(GroupId group) {
    if (unavailableGroups.contains(group)) {
      throw new UnavailableException("group " + group + " has no quorum");
    }
    return new Watermark(
        group, changelogs.get(group).size(), ++lastTs, 0, RegionSet.of(KeyRange.ALL));
  }

  /** Returns one record at a time. */
  @Override
  public synchronized ChangeBatch readChanges(GroupId group, OffsetRange offsets, int maxBytes) {
    if (failsNextRead.getAndSet(false)) {
      throw new HistoryUnavailableException("offsets " + offsets + " have been truncated");
    }
    return new ChangeBatch(
        offsets.first(), List.of(changelogs.get(group).get((int) offsets.first())));
  }

  @Override
  public synchronized void commitCursor(GroupId group, IncarnationId incarnation, long offset) {
    cursors.row(group).merge(incarnation, offset, Math::max);
  }

  /** Counts each record as one byte. */
  @Override
  public synchronized long estimateBacklogBytes(GroupId group, long offset) {
    return changelogs.get(group).size() - offset;
  }
}
