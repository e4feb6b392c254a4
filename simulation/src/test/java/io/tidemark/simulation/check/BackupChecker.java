package io.tidemark.simulation.check;

import static io.tidemark.simulation.check.Violations.checkProperty;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tidemark.agent.flush.Segment;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.metadata.task.TaskSpec;
import io.tidemark.restore.proof.LogProof;
import io.tidemark.restore.proof.StoredOffsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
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
  private final SortedMap<String, SegmentFooter> footersByName = new TreeMap<>();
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
    footersByName.put(name, segment.footer());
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
   * timestamp}.
   */
  public void checkLogComplete(KeyRange range, long timestamp) {
    for (Key key : Iterables.filter(CommitHistory.KEYS, range::contains)) {
      long verifiedTs = verifiedTsByKey.getOrDefault(key, spec.startTs());
      if (verifiedTs < timestamp) {
        for (Change change : history.sealKey(key, timestamp).tailMap(verifiedTs, false).values()) {
          checkProperty(
              storedChanges.contains(change),
              "%s is covered up to %d, but the write to key %s at %d is not in storage",
              spec.incarnation(),
              timestamp,
              key,
              change.commitTs());
        }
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
        checkpointTs >= previous.getFloorTs(),
        "the checkpoint fell from %d to %d",
        previous.getFloorTs(),
        checkpointTs);
    for (Key key : Iterables.filter(CommitHistory.KEYS, spec.ranges()::contains)) {
      checkProperty(snapshotKeys.contains(key), "the base snapshot lacks key %s", key);
    }
    spec.ranges().forEach(range -> checkLogComplete(range, checkpointTs));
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
    var proof =
        new LogProof(
            spec.incarnation(),
            spec.ranges(),
            spec.startTs(),
            publication.streams(),
            ReplayState.getDefaultInstance());
    footersByName.forEach(proof::addSegment);
    checkProperty(
        proof.getProvenTs() >= publication.checkpointTs()
            && proof.findMissingPublishedOffsets().isEmpty(),
        "%s published %d, but restore proves %d (limiting range %s)",
        spec.incarnation(),
        publication.checkpointTs(),
        proof.getProvenTs(),
        proof.findLimitingRange());
  }
}
