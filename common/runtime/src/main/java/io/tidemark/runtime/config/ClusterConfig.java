package io.tidemark.runtime.config;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tidemark.api.Names;
import io.tidemark.runtime.text.Addresses;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The configuration that all processes and clients of a cluster share. It contains no secrets.
 *
 * @param clusterId identifies the cluster in ZooKeeper and in checkpoints
 * @param metadataAddresses the client addresses of the ZooKeeper servers
 * @param source the URL of the store that is backed up; null for the bundled store
 * @param tls null if the cluster uses no TLS
 * @param sourceFile the file from which {@link AddressList} reloads addresses, or null; not a key
 */
public record ClusterConfig(
    String clusterId,
    List<String> metadataAddresses,
    List<String> placementAddresses,
    List<String> coordinatorAddresses,
    @Nullable String source,
    @Nullable TlsConfig tls,
    StoreConfig store,
    BackupConfig backup,
    MaintenanceConfig maintenance,
    ClientConfig client,
    @JsonIgnore @Nullable Path sourceFile) {

  public ClusterConfig {
    Names.checkName("cluster_id", clusterId);
    metadataAddresses = copyAddresses(metadataAddresses);
    placementAddresses = copyAddresses(placementAddresses);
    coordinatorAddresses = copyAddresses(coordinatorAddresses);
  }

  /** Returns a configuration without TLS in which every optional key has its default. */
  public static ClusterConfig create(
      String clusterId,
      List<String> metadataAddresses,
      List<String> placementAddresses,
      List<String> coordinatorAddresses) {
    return readDefaults()
        .merge(
            TomlDocument.fromValue(
                Map.of(
                    "cluster_id", clusterId,
                    "metadata_addresses", metadataAddresses,
                    "placement_addresses", placementAddresses,
                    "coordinator_addresses", coordinatorAddresses)))
        .bindTo(ClusterConfig.class, "cluster configuration");
  }

  /**
   * Reads a TOML file. Paths in it are relative to its directory.
   *
   * @throws io.tidemark.api.InvalidInputException if the file is unreadable or malformed, or a key
   *     is unknown, missing or has an invalid value
   */
  public static ClusterConfig load(Path file) {
    TomlDocument document = readDefaults().merge(TomlDocument.readFile(file));
    if (document.containsKey("source")) {
      document = TomlDocument.fromValue(Map.of("placement_addresses", List.of())).merge(document);
    }
    ClusterConfig config = document.bindTo(ClusterConfig.class, file.toString());
    TlsConfig tls = config.tls();
    Path sourceFile = file.toAbsolutePath();
    return config.copyConfig(tls == null ? null : tls.resolveAgainst(sourceFile), sourceFile);
  }

  /** Returns a copy with values replaced by dotted key, such as {@code store.history_window}. */
  public ClusterConfig withOverrides(Map<String, String> overrides) {
    if (overrides.isEmpty()) {
      return this;
    }
    ClusterConfig config =
        TomlDocument.fromValue(this).override(overrides).bindTo(ClusterConfig.class, "--set");
    boolean keepsAddresses =
        config.placementAddresses.equals(placementAddresses)
            && config.coordinatorAddresses.equals(coordinatorAddresses);
    return config.copyConfig(config.tls, keepsAddresses ? sourceFile : null);
  }

  public ClusterConfig withTls(@Nullable TlsConfig newTls) {
    return copyConfig(newTls, sourceFile);
  }

  private ClusterConfig copyConfig(@Nullable TlsConfig newTls, @Nullable Path newSourceFile) {
    return new ClusterConfig(
        clusterId,
        metadataAddresses,
        placementAddresses,
        coordinatorAddresses,
        source,
        newTls,
        store,
        backup,
        maintenance,
        client,
        newSourceFile);
  }

  /** Returns the text of a configuration file, without the keys that have their default. */
  public String toToml() {
    return TomlDocument.fromValue(this).subtract(readDefaults()).toString();
  }

  private static TomlDocument readDefaults() {
    return TomlDocument.readResource("defaults.toml");
  }

  private static List<String> copyAddresses(List<String> addresses) {
    addresses.forEach(Addresses::parseAddress);
    return List.copyOf(addresses);
  }
}
