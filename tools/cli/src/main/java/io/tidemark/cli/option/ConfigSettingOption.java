package io.tidemark.cli.option;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The {@code --set} option, which overrides keys of the cluster configuration. */
public final class ConfigSettingOption {
  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Override a configuration key, such as store.history_window=10m. Repeatable.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  public Map<String, String> getOverrides() {
    return Map.copyOf(overrides);
  }
}
