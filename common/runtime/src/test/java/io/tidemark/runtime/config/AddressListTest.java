package io.tidemark.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.file.TextFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddressListTest {
  private static final String OLD_ADDRESS = "127.0.0.1:1";
  private static final String NEW_ADDRESS = "127.0.0.1:2";

  @TempDir private Path directory;

  @Test
  void followsTheFileAlsoWithOverridesOfOtherKeys() {
    assertThat(reloadAfterEdit(Map.of("client.lock_ttl", "9s"), createToml("first", NEW_ADDRESS)))
        .containsExactly(NEW_ADDRESS);
  }

  @Test
  void ignoresAnInvalidFileAndAnotherCluster() {
    assertThat(reloadAfterEdit(Map.of(), "cluster_id =")).containsExactly(OLD_ADDRESS);
    assertThat(reloadAfterEdit(Map.of(), createToml("second", NEW_ADDRESS)))
        .containsExactly(OLD_ADDRESS);
  }

  @Test
  void keepsOverriddenAddresses() {
    assertThat(
            reloadAfterEdit(
                Map.of("placement_addresses", "127.0.0.1:3"), createToml("first", NEW_ADDRESS)))
        .containsExactly("127.0.0.1:3");
  }

  private List<String> reloadAfterEdit(Map<String, String> overrides, String newText) {
    Path file = directory.resolve("cluster.toml");
    TextFiles.writeText(file, createToml("first", OLD_ADDRESS));
    var addresses = AddressList.ofPlacement(ClusterConfig.load(file).withOverrides(overrides));
    TextFiles.writeText(file, newText);
    addresses.reloadAddresses();
    return addresses.getAddresses();
  }

  private static String createToml(String clusterId, String placementAddress) {
    return ClusterConfig.create(clusterId, List.of(), List.of(placementAddress), List.of())
        .toToml();
  }
}
