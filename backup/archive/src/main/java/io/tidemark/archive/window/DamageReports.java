package io.tidemark.archive.window;

import com.google.common.base.CharMatcher;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.StateObject;
import io.tidemark.runtime.text.Json;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StoredObject;
import java.time.Instant;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;

/**
 * The damage that currently fails a step of the compactor. It is stored beside the backup, so that
 * status and a monitor without a cluster both see it. No restore reads it. Thread-safe.
 */
public record DamageReports(ObjectStore store, BackupLayout layout) {
  private static final int FORMAT_VERSION = 1;

  /** One failing step, and when it first failed. */
  record Report(Instant since, String message) {}

  /** The stored object. */
  record Document(int formatVersion, Map<String, Report> damage) {}

  /** Describes the oldest report, or returns empty if there is none. */
  public Optional<String> describeDamage() {
    return openObject().readValue().orElse(Map.of()).values().stream()
        .min(Comparator.comparing(Report::since))
        .map(
            report ->
                "the compactor has found damage since %s: %s"
                    .formatted(
                        report.since(),
                        CharMatcher.javaIsoControl().replaceFrom(report.message(), ' ')));
  }

  public boolean hasReport(String step) {
    return openObject().readValue().orElse(Map.of()).containsKey(step);
  }

  /**
   * Adds the report of {@code step} if it has none, or removes it if {@code message} is empty. Each
   * run of the step calls this again, which repeats a failed update.
   */
  public void updateReport(String step, Optional<String> message) {
    openObject()
        .updateValue(
            StateObject.BRIEF_RETRIES,
            stored -> {
              Map<String, Report> reports = new TreeMap<>(stored.orElse(Map.of()));
              if (reports.containsKey(step) == message.isPresent()) {
                return stored;
              }
              message.ifPresentOrElse(
                  text -> reports.put(step, new Report(Instant.now(), text)),
                  () -> reports.remove(step));
              return Optional.of(reports);
            });
  }

  private StateObject<Map<String, Report>> openObject() {
    return new StateObject<>(
        store,
        layout.getDamageReportsName(),
        DamageReports::decodeReports,
        reports -> Json.MAPPER.writeValueAsBytes(new Document(FORMAT_VERSION, reports)));
  }

  /** An unreadable object counts as empty, so that a step that still fails replaces it. */
  private static Map<String, Report> decodeReports(StoredObject object) {
    try {
      return Optional.ofNullable(Json.MAPPER.readValue(object.content(), Document.class))
          .map(Document::damage)
          .orElse(Map.of());
    } catch (JacksonException _) {
      return Map.of();
    }
  }
}
