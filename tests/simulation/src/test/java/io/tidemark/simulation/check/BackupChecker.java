package io.tidemark.simulation.check;

import static io.tidemark.simulation.check.Violations.checkProperty;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import io.tidemark.agent.flush.Segment;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.proof.LogProof;
import io.tidemark.restore.proof.StoredOffsets;
import io.tidemark.restore.scan.LockJoin;
import io.tidemark.storage.StoredObject;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Watches everything that one incarnation stores, and checks it at the moment at which it lands.
 */
public final class BackupChecker {
  private final TaskSpec spec;
  private final CommitHistory history;
  private final Set<Change> storedChanges = new HashSet<>();
  private final SortedMap<String, Segment> segmentsByName = new TreeMap<>();
  private final Map<String, BlockFileReader> readersByName = new HashMap<>();

  /** The latest expiry of each stored lock, by key and start timestamp. */
  private final Table<Key, Long, Long> lockExpiries = HashBasedTable.create();

  private final Set<Long> decidedStartTimestamps = new HashSet<>();
  private final StoredOffsets storedOffsets = new StoredOffsets();
  private final Set<Key> snapshotKeys = new HashSet<>();
  private final Map<Key, Long> verifiedTsByKey = new HashMap<>();

  public BackupChecker(TaskSpec spec, CommitHistory history) {
    this.spec = spec;
    this.history = history;
  }

  public void recordSegment(String name, Segment segment) {
    for (Change change : segment.changes()) {
      checkProperty(
          history.isCommitted(change), "segment %s holds the uncommitted %s", name, change);
    }
    storedChanges.addAll(segment.changes());
    segmentsByName.put(name, segment);
    for (OpenLock lock : segment.locks()) {
      lockExpiries
          .row(lock.key())
          .merge(lock.startTs(), segment.footer().getLocks().getExpiryTs(), Math::max);
    }
    segment.decisions().forEach(decision -> decidedStartTimestamps.add(decision.startTs()));
    segment.footer().getIntervalsList().forEach(storedOffsets::addInterval);
  }

  public void recordSnapshotPage(SnapshotPage page) {
    Map<Key, ByteString> values =
        page.changes().stream().collect(Collectors.toMap(Change::key, Change::value));
    for (Key key : Iterables.filter(CommitHistory.KEYS, page.coveredRanges()::contains)) {
      history.checkRead(key, spec.startTs(), values.get(key));
      snapshotKeys.add(key);
    }
  }

  /**
   * Checks that the log holds every write to {@code range} after the start, up to {@code
   * timestamp}, as a record or as an unexpired lock.
   */
  public void checkLogComplete(KeyRange range, long timestamp) {
    checkLogComplete(range, timestamp, /* isCheckpoint= */ false);
  }

  /** Only a checkpoint covers the primaries, and so decides every lock up to {@code timestamp}. */
  private void checkLogComplete(KeyRange range, long timestamp, boolean isCheckpoint) {
    for (Key key : Iterables.filter(CommitHistory.KEYS, range::contains)) {
      long verifiedTs = verifiedTsByKey.getOrDefault(key, spec.startTs());
      if (verifiedTs >= timestamp) {
        continue;
      }
      Set<Long> locked =
          Set.copyOf(
              Maps.filterValues(lockExpiries.row(key), expiryTs -> expiryTs >= timestamp).keySet());
      NavigableMap<Long, Change> versions =
          locked.isEmpty() || isCheckpoint
              ? history.sealKey(key, timestamp)
              : history.sealKeyExcept(key, timestamp, locked);
      for (Change change : versions.tailMap(verifiedTs, false).values()) {
        long startTs = history.getStartTs(change);
        checkProperty(
            storedChanges.contains(change)
                || (locked.contains(startTs)
                    && (!isCheckpoint || decidedStartTimestamps.contains(startTs))),
            "%s is covered up to %d, but the write to key %s at %d is not in storage",
            spec.incarnation(),
            timestamp,
            key,
            change.commitTs());
      }
      // A lock expires, so a write that may depend on one is checked again.
      if (locked.isEmpty()) {
        verifiedTsByKey.put(key, timestamp);
      }
    }
  }

  /** Checks a write of the checkpoint object that storage has accepted from {@code writer}. */
  public void checkCheckpointWrite(Checkpoint previous, Checkpoint next, Owner writer) {
    checkProperty(
        previous.getState() != CheckpointState.REMOVED, "%s wrote after the removal", writer);
    checkProperty(
        writer.epoch() >= previous.owner().map(Owner::epoch).orElse(0L),
        "%s wrote after the claim of %s",
        writer,
        previous.owner());
    next.streams()
        .forEach(
            (group, offsets) ->
                checkProperty(
                    storedOffsets.findHole(group, offsets).isEmpty(),
                    "%s recorded offsets %s of group %s, which are not all in storage",
                    writer,
                    offsets,
                    group));
    if (next.publication().equals(previous.publication())
        && next.streams().equals(previous.streams())) {
      return;
    }
    checkProperty(
        previous.owner().equals(Optional.of(writer)), "%s published without a claim", writer);
    checkProperty(
        previous.getState() == CheckpointState.RUNNING,
        "%s published in state %s",
        writer,
        previous.getState());
    if (next.publication().isEmpty() && previous.publication().isEmpty()) {
      return;
    }
    long checkpointTs = next.findCheckpointTs().orElse(0);
    checkProperty(
        checkpointTs >= previous.getBaselineTs(),
        "the checkpoint fell from %d to %d",
        previous.getBaselineTs(),
        checkpointTs);
    for (Key key : Iterables.filter(CommitHistory.KEYS, spec.ranges()::contains)) {
      checkProperty(snapshotKeys.contains(key), "the base snapshot lacks key %s", key);
    }
    spec.ranges().forEach(range -> checkLogComplete(range, checkpointTs, /* isCheckpoint= */ true));
  }

  /** Checks that a cursor passes no offset of a stream that {@code stored} does not record. */
  public void checkCursor(GroupId group, long offset, Checkpoint stored) {
    OffsetRange recorded = stored.streams().get(group);
    checkProperty(
        recorded == null || offset <= recorded.last(),
        "the cursor of group %s moves to %d, but the checkpoint object records %s",
        group,
        offset,
        recorded);
  }

  /** Checks that a restore, given the segments stored so far, would accept the checkpoint. */
  public void checkRestorable(Publication publication) {
    LogProof proof = createProof(publication);
    segmentsByName.forEach((name, segment) -> proof.addSegment(name, segment.footer()));
    checkProperty(
        proof.getProvenTs() >= publication.checkpointTs()
            && proof.findMissingPublishedOffsets().isEmpty(),
        "%s published %d, but restore proves %d (limiting range %s)",
        spec.incarnation(),
        publication.checkpointTs(),
        proof.getProvenTs(),
        proof.findLimitingRange(LogProof.Scope.RANGES));
  }

  /**
   * Reads the log as a restore to {@code timestamp} does, no further than its proof, and compares
   * the writes with the history. Returns how many of them only the join has found.
   */
  public int checkRestoredWrites(Publication publication, long timestamp) {
    LogProof proof = createProof(publication);
    var join = new LockJoin(spec.startTs(), timestamp);
    Set<Change> changes = new HashSet<>();
    for (Map.Entry<String, Segment> entry : segmentsByName.entrySet()) {
      if (proof.getProvenTs() >= timestamp) {
        break;
      }
      BlockFileReader reader =
          readersByName.computeIfAbsent(
              entry.getKey(), name -> encodeSegment(name, entry.getValue()));
      SegmentFooter footer = reader.getFooter().getSegment();
      changes.addAll(entry.getValue().changes());
      join.addSegment(
          entry.getKey(), footer, LockJoin.readInput(reader, spec.ranges(), timestamp).build());
      proof.addSegment(entry.getKey(), footer);
    }
    int recordCount = changes.size();
    join.joinLocks().blocks().forEach(block -> changes.addAll(Records.decodeChanges(block)));
    int joinedCount = changes.size() - recordCount;
    changes.removeIf(change -> change.commitTs() > timestamp);
    Set<Change> expected = new HashSet<>();
    for (Key key : Iterables.filter(CommitHistory.KEYS, spec.ranges()::contains)) {
      expected.addAll(history.sealKey(key, timestamp).tailMap(spec.startTs(), false).values());
    }
    checkProperty(
        changes.equals(expected),
        "a restore of %s to %d differs from the history in %s",
        spec.incarnation(),
        timestamp,
        Sets.symmetricDifference(changes, expected));
    return joinedCount;
  }

  private LogProof createProof(Publication publication) {
    return new LogProof(
        spec.incarnation(),
        spec.ranges(),
        spec.startTs(),
        publication.streams(),
        ReplayState.getDefaultInstance());
  }

  /** The reader has all bytes, and needs no store. */
  private BlockFileReader encodeSegment(String name, Segment segment) {
    byte[] content = segment.encodeObject(new BlockFileWriter(spec.incarnation(), Encryption.NONE));
    return BlockFileReader.decodeObject(
        /* store= */ null, name, new StoredObject(content, /* etag= */ ""), Encryption.NONE);
  }
}
