package io.tidemark.testkit.checker;

import static io.tidemark.testkit.checker.Guarantee.DURABLE_CHECKPOINT;
import static io.tidemark.testkit.checker.Guarantee.EXACT_RESTORE;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.api.Change;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.testkit.recording.LifecycleEvent.Task;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;

/**
 * Replays one incarnation's storage writes, and requires after each that the objects existing at
 * that moment hold every version needed to restore any time in the published window. A later flush
 * therefore cannot hide a premature checkpoint.
 */
final class DurabilityChecker {
  private final Task task;
  private final CommitModel model;
  private final Findings findings;
  private final Queue<Change> unpublishedVersions;
  private final Map<String, List<Change>> versionsByObject = new HashMap<>();
  private final Multiset<Change> storedVersions = HashMultiset.create();
  private final StoredTransactions transactions = new StoredTransactions();

  /** The published versions that were last found only as a lock and a decision. */
  private final Set<Change> joinedVersions = new HashSet<>();

  private long earliestTs;
  private long checkpointTs;

  DurabilityChecker(Task task, CommitModel model, Findings findings) {
    this.task = task;
    this.model = model;
    this.findings = findings;
    this.unpublishedVersions =
        new ArrayDeque<>(
            model
                .streamVersions(task.toKeyRanges())
                .sorted(comparingLong(Change::commitTs))
                .toList());
    this.earliestTs = task.startTs();
  }

  /** Adds the open locks and the decisions of an object. */
  void putTransactions(String name, List<BlockFileReader> files) {
    transactions.putObject(name, files);
  }

  void putObject(String name, List<Change> records) {
    List<Change> versions = new ArrayList<>();
    for (Change record : records) {
      Optional<Change> version =
          model.findVersion(record.key(), record.commitTs()).filter(record::equals);
      findings.checkCondition(
          EXACT_RESTORE,
          version.isPresent(),
          "%s holds a write of %s at %d that no client committed",
          name,
          record.key(),
          record.commitTs());
      version.ifPresent(versions::add);
    }
    List<Change> existing = versionsByObject.putIfAbsent(name, versions);
    if (existing == null) {
      storedVersions.addAll(versions);
    } else {
      findings.checkCondition(
          DURABLE_CHECKPOINT,
          existing.equals(versions),
          "%s was overwritten with other records",
          name);
    }
  }

  void deleteObject(String name) {
    transactions.deleteObject(name);
    recheckJoinedVersions("the deletion of " + name);
    for (Change version : requireNonNullElse(versionsByObject.remove(name), List.<Change>of())) {
      storedVersions.remove(version);
      checkStored(version, "the deletion of " + name);
    }
  }

  void publishCheckpoint(long newCheckpointTs) {
    checkpointTs = newCheckpointTs;
    recheckJoinedVersions("a later publish");
    while (!unpublishedVersions.isEmpty()
        && unpublishedVersions.element().commitTs() <= checkpointTs) {
      checkStored(unpublishedVersions.remove(), "its publish");
    }
  }

  /** Checks the truncation too, because it exempts versions from every other check. */
  void truncateWindow(long newEarliestTs) {
    Duration retention = task.retention();
    findings.checkCondition(
        DURABLE_CHECKPOINT,
        newEarliestTs == earliestTs
            || (retention != null && Timestamps.plus(newEarliestTs, retention) <= checkpointTs),
        "%s: earliest_ts %d is within the retention %s of checkpoint %d",
        task.toDirectory(),
        newEarliestTs,
        retention,
        checkpointTs);
    earliestTs = newEarliestTs;
  }

  private void recheckJoinedVersions(String moment) {
    List<Change> versions = List.copyOf(joinedVersions);
    joinedVersions.clear();
    versions.forEach(version -> checkStored(version, moment));
  }

  private void checkStored(Change version, String moment) {
    if (version.commitTs() <= checkpointTs
        && (version.commitTs() > earliestTs || model.isVisible(version, earliestTs))) {
      boolean isJoined =
          !storedVersions.contains(version) && transactions.canJoin(version, checkpointTs);
      if (isJoined) {
        joinedVersions.add(version);
      }
      findings.checkCondition(
          DURABLE_CHECKPOINT,
          isJoined || storedVersions.contains(version),
          "%s: the write of %s at %d is not in storage under checkpoint %d at %s",
          task.toDirectory(),
          version.key(),
          version.commitTs(),
          checkpointTs,
          moment);
    }
  }
}
