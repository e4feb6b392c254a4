package io.tidemark.testkit.fault;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.CaseFormat;
import io.tidemark.api.InvalidInputException;
import java.util.Arrays;

/** The faults that {@link FaultInjector} can inject. */
public enum FaultKind {
  KILL(Layer.PROCESS),
  PAUSE(Layer.PROCESS),
  POWER_CUT(Layer.PROCESS),
  HUNG_DISK(Layer.PROCESS),
  EMPTY_DISK(Layer.PROCESS),
  OLD_DISK(Layer.PROCESS),
  FULL_DISK(Layer.PROCESS),
  FLIPPED_BIT(Layer.PROCESS),
  NEW_PORT(Layer.PROCESS),
  SWAPPED_PORTS(Layer.PROCESS),
  CLONE(Layer.PROCESS),
  CLONE_DURING_PAUSE(Layer.PROCESS),
  CLOCK_SKEW(Layer.PROCESS),
  CLOCK_OFF_BY_AN_HOUR(Layer.PROCESS),
  NO_FILE_DESCRIPTORS(Layer.PROCESS),
  NO_THREADS(Layer.PROCESS),
  NO_MEMORY(Layer.PROCESS),
  READ_ONLY_DISK(Layer.PROCESS),
  FOREIGN_PROCESS(Layer.PROCESS),
  WRONG_SETTINGS(Layer.PROCESS),
  WRONG_CERTIFICATE(Layer.PROCESS),
  METADATA_ROLLBACK(Layer.PROCESS),
  METADATA_BIT_FLIP(Layer.PROCESS),
  KILL_CLUSTER(Layer.PROCESS),
  POWER_CUT_CLUSTER(Layer.PROCESS),
  ROLLING_RESTART(Layer.PROCESS),
  DEAD_NODE_AND_RESTART(Layer.PROCESS),
  DEAD_NODE_AND_CRASH(Layer.PROCESS),
  ISOLATE(Layer.NETWORK),
  ISOLATE_FROM_PEERS(Layer.NETWORK),
  ONE_WAY_PARTITION(Layer.NETWORK),
  RANDOM_PARTITION(Layer.NETWORK),
  METADATA_PARTITION(Layer.NETWORK),
  SILENT_STREAM(Layer.NETWORK),
  CUT_LINKS(Layer.NETWORK),
  CUT_FROM_NODES(Layer.NETWORK),
  CUT_FROM_SOME_NODES(Layer.NETWORK),
  CUT_FROM_CLIENTS(Layer.NETWORK),
  ISOLATE_EXCEPT_METADATA(Layer.NETWORK),
  DROP_LARGE_PACKETS(Layer.NETWORK),
  DROP_LARGE_PACKETS_ON_LINKS(Layer.NETWORK),
  STORAGE_SLOW(Layer.STORAGE),
  STORAGE_DOWN(Layer.STORAGE),
  STORAGE_ERRORS(Layer.STORAGE),
  STORAGE_LOST_REPLIES(Layer.STORAGE),
  STORAGE_LATE_WRITES(Layer.STORAGE),
  STORAGE_SHORT_PAGES(Layer.STORAGE),
  WRONG_LOCATION(Layer.STORAGE),
  NODE_UPLOADS_BLOCKED(Layer.STORAGE);

  /** What a fault acts on. Faults of different layers may be injected at the same time. */
  public enum Layer {
    PROCESS,
    NETWORK,
    STORAGE
  }

  private final Layer layer;

  FaultKind(Layer layer) {
    this.layer = layer;
  }

  public static FaultKind parseKind(String text) {
    return Arrays.stream(values())
        .filter(kind -> kind.toString().equals(text))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "unknown fault '%s'; expected one of %s"
                        .formatted(text, Arrays.toString(values()))));
  }

  /** Returns whether {@link DiskFaults#preloadLibrary} must precede the cluster's start. */
  public boolean needsDiskLibrary() {
    return this == POWER_CUT || this == POWER_CUT_CLUSTER || this == HUNG_DISK;
  }

  public Layer getLayer() {
    return layer;
  }

  @JsonValue
  @Override
  public String toString() {
    return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, name());
  }
}
