package io.tidemark.client;

import io.tidemark.api.Key;
import io.tidemark.api.proto.KvOperation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * A request about a set of keys, which is divided into operations along the current routes.
 *
 * @param operationFactory builds the operation for some keys of one group, anew for each attempt
 * @param sizeFunction the number of bytes that a key adds to an operation
 * @param maxKeyCount the maximum number of keys in one operation
 */
record KeyedRequest(
    Function<List<Key>, KvOperation.Builder> operationFactory,
    ToIntFunction<Key> sizeFunction,
    int maxKeyCount) {
  /** Keeps an operation well under the protocol's limit, and a Raft entry quick to apply. */
  private static final int TARGET_OPERATION_BYTES = 512 << 10;

  private static final int MAX_BATCHED_KEYS = 1024;

  static KeyedRequest createPerKey(Function<Key, KvOperation.Builder> factory) {
    return new KeyedRequest(keys -> factory.apply(keys.getFirst()), Key::size, 1);
  }

  static KeyedRequest createBatched(
      Function<List<Key>, KvOperation.Builder> factory, ToIntFunction<Key> sizeFunction) {
    return new KeyedRequest(factory, sizeFunction, MAX_BATCHED_KEYS);
  }

  /** Divides the {@code keys} of one group into one list per operation, keeping their order. */
  List<List<Key>> partitionKeys(List<Key> keys) {
    List<List<Key>> partitions = new ArrayList<>();
    int startIndex = 0;
    int byteCount = 0;
    for (int endIndex = 1; endIndex <= keys.size(); endIndex++) {
      byteCount += sizeFunction.applyAsInt(keys.get(endIndex - 1));
      if (byteCount >= TARGET_OPERATION_BYTES
          || endIndex - startIndex == maxKeyCount
          || endIndex == keys.size()) {
        partitions.add(keys.subList(startIndex, endIndex));
        startIndex = endIndex;
        byteCount = 0;
      }
    }
    return partitions;
  }
}
