package io.tidemark.archive.window;

import com.google.common.base.CharMatcher;
import io.tidemark.archive.BackupLayout;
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
    return decodeReports(store.getObject(layout.getDamageReportsName())).values().stream()
        .min(Comparator.comparing(Report::since))
        .map(
            report ->
                "the compactor has found damage since %s: %s"
                    .formatted(
                        report.since(),
                        CharMatcher.javaIsoControl().replaceFrom(report.message(), ' ')));
  }

  public boolean hasReport(String step) {
    return decodeReports(store.getObject(layout.getDamageReportsName())).containsKey(step);
  }

  /**
   * Makes one attempt to add the report of {@code step} if it has none, or to remove it if {@code
   * message} is empty. Each run of the step calls this again, which repeats a lost write.
   */
  public void updateReport(String step, Optional<String> message) {
    String name = layout.getDamageReportsName();
    Optional<StoredObject> stored = store.getObject(name);
    Map<String, Report> reports = new TreeMap<>(decodeReports(stored));
    if (reports.containsKey(step) == message.isPresent()) {
      return;
    }
    message.ifPresentOrElse(
        text -> reports.put(step, new Report(Instant.now(), text)), () -> reports.remove(step));
    byte[] content = Json.MAPPER.writeValueAsBytes(new Document(FORMAT_VERSION, reports));
    var _ =
        stored.isPresent()
            ? store.replaceObject(name, content, stored.get().etag())
            : store.createObject(name, content);
  }

  /** An unreadable object counts as empty, so that a step that still fails replaces it. */
  private static Map<String, Report> decodeReports(Optional<StoredObject> stored) {
    try {
      return stored
          .map(object -> Json.MAPPER.readValue(object.content(), Document.class))
          .map(Document::damage)
          .orElse(Map.of());
    } catch (JacksonException _) {
      return Map.of();
    }
  }
}
