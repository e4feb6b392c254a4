package io.tidemark.client.routing;

import com.google.common.primitives.Bytes;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Consecutive range boundaries in three arrays, without an object for each. A boundary applies up
 * to the next one, and one without a group starts a gap. Immutable.
 */
final class RouteChunk {
  private static final int NO_GROUP = -1;

  private final byte[] keyBytes;

  /** The key of boundary {@code i} is {@code keyBytes[keyOffsets[i]..keyOffsets[i + 1])}. */
  private final int[] keyOffsets;

  private final int[] groups;

  /** {@code boundaries} must be in key order. */
  RouteChunk(List<Map.Entry<Key, Optional<GroupId>>> boundaries) {
    var keys = new byte[boundaries.size()][];
    keyOffsets = new int[keys.length + 1];
    groups = new int[keys.length];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = boundaries.get(index).getKey().getBytes();
      keyOffsets[index + 1] = keyOffsets[index] + keys[index].length;
      groups[index] = boundaries.get(index).getValue().map(GroupId::value).orElse(NO_GROUP);
    }
    keyBytes = Bytes.concat(keys);
  }

  Key getStartKey() {
    return Key.wrap(Arrays.copyOf(keyBytes, keyOffsets[1]));
  }

  /** {@code key} must not be less than the first boundary. */
  Optional<GroupId> findGroup(Key key) {
    int low = 0;
    int high = groups.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      int order =
          Arrays.compareUnsigned(
              keyBytes, keyOffsets[middle], keyOffsets[middle + 1], key.getBytes(), 0, key.size());
      if (order <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return getGroup(low);
  }

  void copyBoundaries(Map<Key, Optional<GroupId>> destination) {
    for (int index = 0; index < groups.length; index++) {
      destination.put(
          Key.wrap(Arrays.copyOfRange(keyBytes, keyOffsets[index], keyOffsets[index + 1])),
          getGroup(index));
    }
  }

  private Optional<GroupId> getGroup(int index) {
    return groups[index] == NO_GROUP ? Optional.empty() : Optional.of(new GroupId(groups[index]));
  }
}
