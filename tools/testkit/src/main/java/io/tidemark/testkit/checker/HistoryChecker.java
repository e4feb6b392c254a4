package io.tidemark.testkit.checker;

import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.testkit.history.Outcome;
import io.tidemark.testkit.history.TransactionRecord;
import io.tidemark.testkit.recording.LifecycleEvent;
import io.tidemark.testkit.recording.LifecycleEvent.Task;
import io.tidemark.testkit.recording.Recording;
import io.tidemark.testkit.recording.StorageEvent;
import io.tidemark.testkit.recording.TenantEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Checks a complete recording of a run that began with an empty store. */
public final class HistoryChecker {
  private static final String WINDOW_NAME = "window";
  private static final Pattern RESTORE_INPUT_NAME =
      Pattern.compile("checkpoint\\.json|window|(log|snapshot|compacted)/.+(?<!/segments-deleted)");

  private final Recording recording;
  private final Findings findings;
  private final Encryption encryption;
  private final List<StorageEvent> events;
  private final List<TransactionRecord> committed;
  private final List<TenantEvent> tenantEvents;
  private final CommitModel model;
  private final StateChecker stateChecker;

  public HistoryChecker(Recording recording, Findings findings) throws IOException {
    this.recording = recording;
    this.findings = findings;
    this.encryption = recording.loadEncryption();
    this.events =
        recording.readStorageEvents().stream()
            .filter(StorageEvent::wasAccepted)
            .sorted(comparingLong(HistoryChecker::getEffectiveNanos))
            .toList();
    this.committed = listCommittedTransactions();
    this.model = new CommitModel(committed);
    this.tenantEvents = recording.readTenantEvents();
    tenantEvents.stream().flatMap(TenantEvent::streamChanges).forEach(model::addChange);
    this.stateChecker = new StateChecker(model, encryption, findings);
  }

  /**
   * Checks every transaction and every publish. For each incarnation it also exports its final
   * storage, and the bucket as it stood at {@code sampleCount} random publishes.
   */
  public void checkRecording(
      Function<Task, ObjectStore> storeOpener, int sampleCount, Random random) throws IOException {
    var transactionChecker = new TransactionChecker(committed, model, findings);
    transactionChecker.checkTransactions();
    transactionChecker.checkSnapshotReads(
        recording.readTransactions().stream()
            .filter(transaction -> transaction.outcome() != Outcome.COMMITTED)
            .toList());
    TenantChecker.checkReads(tenantEvents, findings);
    for (Task task : listTasks()) {
      List<StorageEvent> taskEvents = listEvents(task);
      List<CheckpointWrite> writes = replayEvents(task, taskEvents);
      var commands =
          recording.readLifecycleEvents().stream()
              .filter(command -> command.task().equals(task))
              .toList();
      var publishChecker = new PublishChecker(task, commands, findings);
      publishChecker.checkWrites(writes);
      publishChecker.checkAcknowledgements(writes);

      List<CheckpointWrite> publishes =
          writes.stream().filter(write -> write.checkpointTs() > 0).toList();
      if (!publishes.isEmpty()) {
        try (ObjectStore finalStore = storeOpener.apply(task)) {
          stateChecker.checkBackup(finalStore, task, random);
        }
        checkCopies(task, random);
        for (int index : random.ints(sampleCount, 0, publishes.size()).distinct().toArray()) {
          checkPastBucket(
              task,
              taskEvents.subList(0, taskEvents.indexOf(publishes.get(index).event()) + 1),
              random);
        }
      }
    }
  }

  /** Checks a scan of the whole source store at {@code timestamp}. */
  public void checkSourceState(Map<Key, ByteString> state, long timestamp) {
    stateChecker.checkState(
        Guarantee.DURABLE_COMMIT, "the source store", state, KeyRanges.ALL, timestamp);
  }

  /** Checks the checksum of a read of a whole standby at {@code timestamp}. */
  public void checkStandbyState(long timestamp, StateChecksum checksum) {
    StateChecksum expected =
        model.computeState(KeyRanges.ALL, timestamp).entrySet().stream()
            .map(pair -> StateChecksum.of(pair.getKey().getBytes(), pair.getValue().toByteArray()))
            .reduce(StateChecksum.EMPTY, StateChecksum::plus);
    findings.checkCondition(
        Guarantee.EXACT_STANDBY,
        checksum.equals(expected),
        "the standby at %d has checksum %s; expected %s",
        timestamp,
        checksum,
        expected);
  }

  /** Takes the strictest order: data appears as late, and everything else as early, as possible. */
  private static long getEffectiveNanos(StorageEvent event) {
    return putsData(event) ? event.answeredNanos() : event.forwardedNanos();
  }

  private static boolean putsData(StorageEvent event) {
    return event.bodyFile() != null
        && !event.putsObject(CheckpointWrite.OBJECT_NAME)
        && !event.putsObject(WINDOW_NAME);
  }

  private List<TransactionRecord> listCommittedTransactions() throws IOException {
    return CommittedTransactions.findCommitted(
        recording.readTransactions(),
        listTasks().stream()
            .flatMap(task -> listEvents(task).stream())
            .filter(HistoryChecker::putsData)
            .flatMap(event -> readChanges(event).stream()));
  }

  private List<CheckpointWrite> replayEvents(Task task, List<StorageEvent> taskEvents) {
    var durabilityChecker = new DurabilityChecker(task, model, findings);
    List<CheckpointWrite> writes = new ArrayList<>();
    for (StorageEvent event : taskEvents) {
      if (event.putsObject(CheckpointWrite.OBJECT_NAME)) {
        writes.add(CheckpointWrite.parseEvent(recording, event));
        durabilityChecker.publishCheckpoint(writes.getLast().checkpointTs());
      } else if (event.putsObject(WINDOW_NAME)) {
        durabilityChecker.truncateWindow(
            openBody(event, Encryption.NONE).getFirst().getFooter().getWindow().getEarliestTs());
      } else if (putsData(event)) {
        durabilityChecker.putObject(event.objectName(), readChanges(event));
        durabilityChecker.putTransactions(event.objectName(), openBody(event, encryption));
      } else {
        durabilityChecker.deleteObject(event.objectName());
      }
    }
    return writes;
  }

  /** From its first publish on, a copy is exact after every kill, and its checkpoint only rises. */
  private void checkCopies(Task task, Random random) throws IOException {
    var layout = new BackupLayout(new TaskName(task.name()), new IncarnationId(task.incarnation()));
    long previousTs = 0;
    for (Path copy :
        new TreeSet<>(MoreFiles.listFiles(Files.createDirectories(recording.getCopyDirectory())))) {
      try (ObjectStore store = ObjectStores.open("file://" + copy.toAbsolutePath())) {
        long checkpointTs =
            store.containsObject(layout.getCheckpointName())
                ? new BackupCatalog(store).readCheckpoint(layout).findCheckpointTs().orElse(0)
                : 0;
        findings.checkCondition(
            Guarantee.MONOTONIC_CHECKPOINT,
            checkpointTs >= previousTs,
            "the checkpoint of %s fell from %d to %d",
            copy,
            previousTs,
            checkpointTs);
        if (checkpointTs > 0) {
          stateChecker.checkBackup(store, task, random);
        }
        previousTs = checkpointTs;
      }
    }
  }

  private void checkPastBucket(Task task, List<StorageEvent> pastEvents, Random random)
      throws IOException {
    Path bucket = Files.createTempDirectory(recording.directory(), "bucket");
    for (StorageEvent event : pastEvents) {
      Path object = bucket.resolve(event.objectName());
      Files.deleteIfExists(object);
      if (event.bodyFile() != null) {
        MoreFiles.createParentDirectories(object);
        Files.createLink(object, recording.getBodyFile(event));
      }
    }
    try (ObjectStore store =
        ObjectStores.open(task.toStorageUrl("file://" + bucket.toAbsolutePath()))) {
      stateChecker.checkBackup(store, task, random);
    }
    MoreFiles.deleteRecursively(bucket, ALLOW_INSECURE);
  }

  private List<Change> readChanges(StorageEvent put) {
    return openBody(put, encryption).stream().flatMap(file -> file.readChanges().stream()).toList();
  }

  /** Returns the block file of a body, or each segment of a combined object, wholly in memory. */
  private List<BlockFileReader> openBody(StorageEvent put, Encryption bodyEncryption) {
    int sizeBytes = Math.toIntExact(recording.getBodyFile(put).toFile().length());
    try (ObjectStore bodies =
        ObjectStores.open("file://" + recording.getBodyDirectory().toAbsolutePath())) {
      return LogObjects.openSegments(
          bodies, requireNonNull(put.bodyFile()), sizeBytes, bodyEncryption, sizeBytes);
    }
  }

  private List<Task> listTasks() {
    return recording.readLifecycleEvents().stream().map(LifecycleEvent::task).distinct().toList();
  }

  private List<StorageEvent> listEvents(Task task) {
    return events.stream()
        .filter(event -> isRestoreInput(task.toDirectory(), event.objectName()))
        .toList();
  }

  /** Returns false for an incarnation's other objects, which need not be block files. */
  static boolean isRestoreInput(String directory, String objectName) {
    return objectName.startsWith(directory)
        && RESTORE_INPUT_NAME.matcher(objectName.substring(directory.length())).matches();
  }
}
