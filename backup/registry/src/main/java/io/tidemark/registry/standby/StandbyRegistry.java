package io.tidemark.registry.standby;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Stores the record of a cluster's only standby. It changes with every period, so only the elected
 * reader and the coordinators watch it. Thread-safe.
 */
public final class StandbyRegistry {
  /** The name of the election of the node that reads the backup. */
  public static final String ELECTION_NAME = "standby";

  record Slot(@Nullable StandbyRecord standby) {}

  private final Document<Slot> document;

  private StandbyRegistry(MetadataClient metadata) {
    document = metadata.openDocument("standby", Slot.class, new Slot(null));
  }

  public static StandbyRegistry of(MetadataClient metadata) {
    return metadata.getHandle(StandbyRegistry.class, StandbyRegistry::new);
  }

  public Optional<StandbyRecord> findRecord() {
    return Optional.ofNullable(document.readValue().standby());
  }

  /** Does no I/O, and may be stale. */
  public Optional<StandbyRecord> findCachedRecord() {
    return Optional.ofNullable(document.getCachedValue().standby());
  }

  public StandbyRecord readRecord() {
    return findRecord()
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "the cluster has no standby; start one with 'tidemark standby start'"));
  }

  /** Stores {@code initial} unless the cluster has a standby, and returns the stored record. */
  public StandbyRecord addRecord(StandbyRecord initial) {
    return requireNonNull(
        document
            .updateValue(
                slot ->
                    slot.standby() == null || slot.standby().phase() == StandbyRecord.Phase.PROMOTED
                        ? new Slot(initial)
                        : slot)
            .standby());
  }

  /** Applies {@code transition} to the standby with {@code id}, or throws if that is gone. */
  @CanIgnoreReturnValue
  public StandbyRecord updateRecord(String id, UnaryOperator<StandbyRecord> transition) {
    return requireNonNull(
        document
            .updateValue(
                slot -> {
                  if (!hasId(slot, id)) {
                    throw new TidemarkException("another command has stopped " + id);
                  }
                  return new Slot(transition.apply(requireNonNull(slot.standby())));
                })
            .standby());
  }

  public void removeRecord(String id) {
    document.updateValue(slot -> hasId(slot, id) ? new Slot(null) : slot);
  }

  private static boolean hasId(Slot slot, String id) {
    return slot.standby() != null && slot.standby().spec().id().equals(id);
  }
}
