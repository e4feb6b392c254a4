package io.tidemark.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** Keeps the manual and the sample configuration consistent with the code. */
class ConfigurationPageTest {
  @Test
  void pageListsEveryDefault() {
    List<String> expectedRows = new ArrayList<>();
    for (JsonNode section :
        new TomlMapper().readTree(ClusterConfig.class.getResourceAsStream("defaults.toml"))) {
      section.forEachEntry(
          (key, value) ->
              expectedRows.add(
                  "| `%s` | `%s` |"
                      .formatted(key, value.isArray() ? value.toString() : value.asString())));
    }
    assertThat(Path.of("../../docs/configuration.md")).content().contains(expectedRows);
  }

  @Test
  void sampleIsValid() {
    assertThat(ClusterConfig.load(Path.of("../../deploy/config/cluster.toml")).tls()).isNotNull();
  }
}
