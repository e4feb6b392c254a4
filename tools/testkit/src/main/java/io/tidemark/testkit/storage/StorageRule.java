package io.tidemark.testkit.storage;

import java.util.Optional;
import java.util.function.Predicate;

/** Chooses the fault for a request. Called concurrently. */
@FunctionalInterface
public interface StorageRule {
  Optional<StorageFault> chooseFault(StorageRequest request);

  static StorageRule of(Predicate<StorageRequest> filter, StorageFault fault) {
    return request -> filter.test(request) ? Optional.of(fault) : Optional.empty();
  }
}
