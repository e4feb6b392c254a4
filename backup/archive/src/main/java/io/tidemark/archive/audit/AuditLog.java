package io.tidemark.archive.audit;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.TidemarkException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.ChecksumRetries;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.text.Json;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/**
 * The commands that changed one incarnation, as create-only JSON objects beside its backup. They
 * outlive the cluster and are never truncated. Restore does not read them.
 */
public record AuditLog(ObjectStore store, BackupLayout layout) {
  /** Stored entries of earlier releases have this command too, so it must not change. */
  private static final String CLOSE_COMMAND = "backup close";

  private static final Logger logger = LoggerFactory.getLogger(AuditLog.class);
  private static final int FORMAT_VERSION = 1;
  private static final Pattern ENTRY_NAME = Pattern.compile(".*/\\d{15}-[\\p{XDigit}-]{36}\\.json");
  private static final RetryPolicy RETRY_POLICY =
      RetryPolicy.ofFixedDelay(Duration.ZERO).withMaxAttempts(3).withTimeout(Duration.ofSeconds(1));

  /**
   * Records a command that has been accepted, in the process log and in storage. A failed upload is
   * only logged, because it cannot undo the command.
   */
  public void recordCommand(String actor, String command, String outcome) {
    var entry =
        new AuditEntry(
            Instant.now(),
            actor,
            command,
            layout.task().value(),
            layout.incarnation().value(),
            outcome);
    entry.logEntry();
    String name =
        "%s%015d-%s.json"
            .formatted(layout.getAuditDirectory(), entry.time().toEpochMilli(), UUID.randomUUID());
    byte[] content =
        Json.MAPPER.writeValueAsBytes(
            Json.MAPPER.<ObjectNode>valueToTree(entry).put("format_version", FORMAT_VERSION));
    try {
      RETRY_POLICY.runWithRetries(() -> store.putImmutable(name, content));
    } catch (TidemarkException e) {
      logger.warn("The audit entry of '{}' is only in this log: {}", command, e.getMessage());
    }
  }

  /** As {@link #recordCommand}, with this process's operating system user as the actor. */
  public void recordLocalCommand(String command, String outcome) {
    recordCommand(System.getProperty("user.name"), command, outcome);
  }

  /** Records a {@code backup close}. Call it only after the checkpoint object has the removal. */
  public void recordClose() {
    recordLocalCommand(CLOSE_COMMAND, "removed");
  }

  /**
   * Returns whether an entry proves a {@code backup close}, which in release 0.5.0 stored no copy.
   *
   * @throws DamagedBackupException if an entry is damaged, which leaves the answer unknown
   */
  public boolean containsClose() {
    try {
      return listEntries().stream().map(AuditEntry::command).anyMatch(CLOSE_COMMAND::equals);
    } catch (DamagedBackupException e) {
      throw new DamagedBackupException(
          "%s; it may record a '%s', so put it back, or delete it and repeat any such command"
              .formatted(e.getMessage(), CLOSE_COMMAND),
          e);
    }
  }

  /** Reads the stored entries, oldest first. */
  public List<AuditEntry> listEntries() {
    try (Stream<ObjectSummary> objects = store.listObjects(layout.getAuditDirectory())) {
      return objects
          .map(ObjectSummary::name)
          .filter(ENTRY_NAME.asMatchPredicate())
          .flatMap(name -> ChecksumRetries.readIntact(() -> readEntry(name)).stream())
          .toList();
    }
  }

  private Optional<AuditEntry> readEntry(String name) {
    try {
      return store
          .getObject(name)
          .map(object -> Json.MAPPER.readValue(object.content(), AuditEntry.class));
    } catch (JacksonException e) {
      throw new DamagedBackupException(
          "audit entry %s is damaged: %s".formatted(name, e.getOriginalMessage()), e);
    }
  }
}
