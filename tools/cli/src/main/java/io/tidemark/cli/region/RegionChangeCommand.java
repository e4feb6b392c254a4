package io.tidemark.cli.region;

import io.tidemark.api.Key;
import io.tidemark.cli.command.AdminCommand;
import io.tidemark.cli.option.EncodingOption;
import io.tidemark.client.admin.ClusterAdmin;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The superclass of commands that change the region at one key. */
abstract class RegionChangeCommand extends AdminCommand {
  @Parameters(index = "0", paramLabel = "KEY", description = "The key that selects the region.")
  private String keyText;

  @Mixin private EncodingOption encodingOption;

  record Result(String key, boolean changed) {}

  /** Makes the change, and returns false if it had already been made. */
  abstract boolean changeRegion(ClusterAdmin admin, Key key);

  /** Describes the state after the change, as a sentence. */
  abstract String describeOutcome(String key);

  @Override
  protected final void executeWithAdmin(ClusterAdmin admin) {
    // The empty key is valid here: it selects the first region.
    Key key = Key.wrap(encodingOption.getEncoding().parseBytes(keyText));
    boolean changed = changeRegion(admin, key);
    printResult(
        new Result(keyText, changed), (changed ? "" : "No change. ") + describeOutcome(keyText));
  }
}
