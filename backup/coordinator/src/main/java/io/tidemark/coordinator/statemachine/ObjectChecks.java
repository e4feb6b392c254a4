package io.tidemark.coordinator.statemachine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** Asks storage once for each object, however many segments it holds, and retries failures. */
final class ObjectChecks {
  /** Leaves most connections of a storage client to the checkpoint and the base snapshot. */
  private static final int MAX_CONCURRENT_CHECKS = 128;

  /** The nodes that share an object name it within seconds of each other. */
  private static final int MAX_FOUND_NAME_COUNT = 4096;

  private record Check(SerialOperation operation, List<Consumer<Boolean>> listeners) {}

  private final SequencedSet<String> foundNames = new LinkedHashSet<>();
  private final SequencedMap<String, Check> checks = new LinkedHashMap<>();
  private OptionalLong lastResultNanos = OptionalLong.empty();

  /** Tells {@code listener} whether the object exists, at once if it has been found before. */
  void requestCheck(String objectName, Consumer<Boolean> listener) {
    if (foundNames.contains(objectName)) {
      listener.accept(true);
    } else {
      checks
          .computeIfAbsent(objectName, _ -> new Check(new SerialOperation(), new ArrayList<>()))
          .listeners()
          .add(listener);
    }
  }

  /** Starts the oldest checks that are due. */
  void startChecks(long nowNanos, List<TaskEffect> effects) {
    for (var entry : Iterables.limit(checks.entrySet(), MAX_CONCURRENT_CHECKS)) {
      SerialOperation operation = entry.getValue().operation();
      if (operation.canStart(nowNanos)) {
        operation.recordStart(nowNanos);
        effects.add(new TaskEffect.FindObject(entry.getKey()));
      }
    }
  }

  void recordResult(String objectName, boolean isFound, long nowNanos) {
    lastResultNanos = OptionalLong.of(nowNanos);
    if (isFound && foundNames.add(objectName) && foundNames.size() > MAX_FOUND_NAME_COUNT) {
      foundNames.removeFirst();
    }
    requireNonNull(checks.remove(objectName))
        .listeners()
        .forEach(listener -> listener.accept(isFound));
  }

  void recordFailure(String objectName, String error, long nowNanos) {
    requireNonNull(checks.get(objectName)).operation().recordFailure(error, nowNanos);
  }

  /** Among many concurrent checks some are always slow, so only the lack of any result counts. */
  boolean isStalled(Duration timeout, long nowNanos) {
    return findStall(timeout, nowNanos).isPresent()
        && lastResultNanos.stream().allMatch(nanos -> nowNanos - nanos > timeout.toNanos());
  }

  /** Describes the oldest check, if it has been failing or pending for over {@code timeout}. */
  Optional<String> findStall(Duration timeout, long nowNanos) {
    return Optional.ofNullable(checks.firstEntry())
        .filter(oldest -> oldest.getValue().operation().getAge(nowNanos).compareTo(timeout) > 0)
        .map(
            oldest ->
                "the owner cannot check %s: %s"
                    .formatted(
                        oldest.getKey(),
                        oldest.getValue().operation().findError().orElse("no response")));
  }
}
