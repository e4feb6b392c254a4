package io.tidemark.testkit.recording;

import static java.util.Objects.requireNonNull;

import io.tidemark.archive.encryption.Encryption;
import io.tidemark.runtime.text.Json;
import io.tidemark.testkit.history.HistoryReader;
import io.tidemark.testkit.history.TransactionRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** The files of one recorded run. */
public record Recording(Path directory) {
  Path getHistoryFile() {
    return directory.resolve("transactions.history");
  }

  Path getStorageLog() {
    return directory.resolve("storage.jsonl");
  }

  Path getLifecycleLog() {
    return directory.resolve("lifecycle.jsonl");
  }

  Path getTenantLog() {
    return directory.resolve("tenant.jsonl");
  }

  /** Returns the directory that holds the body of every PUT, including objects deleted since. */
  public Path getBodyDirectory() {
    return directory.resolve("bodies");
  }

  /** Returns the directory with the second copy as each kill left it, in name order. */
  public Path getCopyDirectory() {
    return directory.resolve("copies");
  }

  /** Returns the keyset of the run's tasks, which exists only if they are encrypted. */
  public Path getKeysetFile() {
    return directory.resolve("keyset.json");
  }

  public Optional<Path> findKeysetFile() {
    return Optional.of(getKeysetFile()).filter(Files::exists);
  }

  public Encryption loadEncryption() {
    return Encryption.load(findKeysetFile().orElse(null));
  }

  public List<TransactionRecord> readTransactions() throws IOException {
    List<TransactionRecord> transactions = new ArrayList<>();
    HistoryReader.readHistory(getHistoryFile(), transactions::add);
    return transactions;
  }

  /** Returns the writes in the order in which storage answered them. */
  public List<StorageEvent> readStorageEvents() {
    return readJsonLines(getStorageLog(), StorageEvent.class);
  }

  public List<LifecycleEvent> readLifecycleEvents() {
    return readJsonLines(getLifecycleLog(), LifecycleEvent.class);
  }

  public List<TenantEvent> readTenantEvents() {
    return readJsonLines(getTenantLog(), TenantEvent.class);
  }

  public Path getBodyFile(StorageEvent put) {
    return getBodyDirectory().resolve(requireNonNull(put.bodyFile()));
  }

  public JsonNode readJsonBody(StorageEvent put) {
    return Json.MAPPER.readTree(getBodyFile(put));
  }

  private static <T> List<T> readJsonLines(Path file, Class<T> type) {
    try (var values = Json.MAPPER.readerFor(type).<T>readValues(file)) {
      return values.readAll();
    }
  }
}
