package io.tidemark.cli.backup;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.catalog.IncarnationSelector;
import io.tidemark.cli.option.TimestampConverter;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code --storage} option. */
public class StorageOption {
  private static final Logger logger = LoggerFactory.getLogger(StorageOption.class);

  @Option(
      names = "--storage",
      required = true,
      paramLabel = "URL",
      description =
          "The backup storage: s3://BUCKET/PREFIX, azure://CONTAINER/PREFIX, gs://BUCKET/PREFIX or file:///DIRECTORY.")
  private List<String> storageUrls;

  /** Set by a command that takes several storages, once it has chosen one. */
  private @Nullable String selectedUrl;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec commandSpec;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      converter = TimestampConverter.class,
      description =
          "Read a versioned bucket as it was at this time, before an overwrite or a deletion.")
  private Optional<Long> asOfTs = Optional.empty();

  /** Returns a URL with which any process opens the same view as {@link #openStore}. */
  public final String getStorageUrl() {
    return formatViewUrl(getOwnUrl());
  }

  private String getOwnUrl() {
    if (selectedUrl == null && storageUrls.size() > 1) {
      throw new ParameterException(commandSpec.commandLine(), "this command takes one --storage");
    }
    return requireNonNullElse(selectedUrl, storageUrls.getFirst());
  }

  private String formatViewUrl(String url) {
    return asOfTs.map(timestamp -> formatUrlAsOf(url, timestamp)).orElse(url);
  }

  /** Returns each {@code --storage}, in the form of {@link #getStorageUrl}. */
  final List<String> listStorageUrls() {
    return storageUrls.stream().map(this::formatViewUrl).toList();
  }

  /** Makes all other methods use {@code viewUrl}, an element of {@link #listStorageUrls}. */
  final void selectStorage(String viewUrl) {
    selectedUrl = storageUrls.get(listStorageUrls().indexOf(viewUrl));
  }

  public final boolean hasAsOfTime() {
    return asOfTs.isPresent();
  }

  private static String formatUrlAsOf(String storageUrl, long timestamp) {
    Instant time = Timestamps.toInstant(timestamp);
    if (time.isAfter(Instant.now())) {
      throw new InvalidInputException("--as-of %s is in the future".formatted(time));
    }
    return ObjectStores.formatUrlAsOf(storageUrl, time);
  }

  public final ObjectStore openStore() {
    return ObjectStores.open(getStorageUrl());
  }

  /** Throws unless the bucket still has the versions that {@code --as-of} selects among. */
  final void checkView(IncarnationSelector selector) {
    if (asOfTs.isPresent()) {
      try (ObjectStore currentStore = ObjectStores.open(getOwnUrl())) {
        selector.checkView(currentStore, asOfTs.get());
      }
    }
  }

  /** Writes an audit entry if the credentials allow it, whatever {@code --as-of} says. */
  final void recordCommand(BackupLayout layout, String command, String outcome) {
    recordCommand(getOwnUrl(), layout, command, outcome);
  }

  public static void recordCommand(
      String storageUrl, BackupLayout layout, String command, String outcome) {
    try (ObjectStore store = ObjectStores.open(storageUrl)) {
      new AuditLog(store, layout).recordLocalCommand(command, outcome);
    } catch (TidemarkException e) {
      logger.warn("Cannot write the audit entry of '{}': {}", command, e.getMessage());
    }
  }
}
