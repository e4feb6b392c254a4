package io.tidemark.node.group;

import io.tidemark.api.GroupId;
import io.tidemark.metadata.zookeeper.LocalCopy;
import io.tidemark.placement.metadata.LossyOverrides;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;

/** What a node's disk says about {@link LossyOverrides}, which must outlive the metadata. */
public record OverrideFiles(Path dataDirectory) {
  /** Returns an empty record if the file is absent or damaged. Every other node has a copy too. */
  public LossyOverrides readCopy() {
    return getCopy().readValue().orElse(LossyOverrides.EMPTY);
  }

  /**
   * Returns the last override for which the node has discarded its files of {@code group}, or 0.
   * Empty means that the replica has neither joined nor been current under protocol version 3, so
   * that an override of an earlier release may have excluded it without a record.
   */
  public OptionalLong findNumber(GroupId group) {
    NumberFile file = getNumberFile(group);
    return Files.notExists(file.path()) ? OptionalLong.empty() : OptionalLong.of(file.readNumber());
  }

  void writeNumber(GroupId group, long number) {
    getNumberFile(group).writeNumber(number);
  }

  void writeCopy(LossyOverrides overrides) {
    getCopy().writeValue(overrides);
  }

  void deleteCopy() throws IOException {
    Files.deleteIfExists(getCopy().file());
  }

  private LocalCopy<LossyOverrides> getCopy() {
    return new LocalCopy<>(dataDirectory.resolve("lossy-overrides"), LossyOverrides.class);
  }

  private NumberFile getNumberFile(GroupId group) {
    return new NumberFile(dataDirectory.resolve("override-group-" + group));
  }
}
