package io.tidemark.cli.region;

import io.tidemark.api.Key;
import io.tidemark.cli.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.cli.option.EncodingOption;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.admin.ClusterAdmin;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The superclass of commands that change the region at one key. */
abstract class RegionChangeCommand extends BaseCommand {
  @Parameters(index = "0", paramLabel = "KEY", description = "The key that selects the region.")
  private String keyText;

  @Mixin private ClusterOption clusterOption;
  @Mixin private EncodingOption encodingOption;

  record Result(String key, boolean changed) {}

  /** Makes the change, and returns false if it had already been made. */
  abstract boolean changeRegion(ClusterAdmin admin, Key key);

  /** Describes the state after the change, as a sentence. */
  abstract String describeOutcome(String key);

  @Override
  protected final void execute() {
    Key key = encodingOption.getEncoding().parseKey(keyText);
    try (TidemarkClient client = TidemarkClient.connect(clusterOption.loadConfig())) {
      boolean changed = changeRegion(client.getAdmin(), key);
      printResult(
          new Result(keyText, changed), (changed ? "" : "No change. ") + describeOutcome(keyText));
    }
  }
}
