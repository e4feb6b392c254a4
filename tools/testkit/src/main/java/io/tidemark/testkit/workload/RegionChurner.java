package io.tidemark.testkit.workload;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.client.admin.ClusterAdmin;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Applies single operations to randomly chosen regions. Each returns whether it changed the
 * cluster. Thread-safe.
 */
final class RegionChurner {
  private static final int MIN_SAMPLE_CAPACITY = 1024;

  private final ClusterAdmin admin;
  private final List<GroupId> groups;

  /** Approximates the set of region start keys without listing the regions again. */
  private final List<Key> sampleKeys = new ArrayList<>();

  RegionChurner(ClusterAdmin admin) {
    this.admin = admin;
    admin.listRegions(KeyRanges.ALL).forEach(region -> sampleKeys.add(region.range().startKey()));
    groups = admin.listGroups().stream().map(group -> new GroupId(group.getGroup())).toList();
  }

  int getGroupCount() {
    return groups.size();
  }

  /** Returns a key in a region that is chosen about uniformly. */
  synchronized Key chooseAnyKey(RandomGenerator random) {
    return chooseElement(sampleKeys, random);
  }

  /** Returns one of a random group's last written keys, or any key if it has had no writes. */
  Key chooseWrittenKey(RandomGenerator random) {
    List<ByteString> keys =
        admin.describeGroup(chooseElement(groups, random)).getRecentlyWrittenKeysList();
    return keys.isEmpty() ? chooseAnyKey(random) : Key.of(chooseElement(keys, random));
  }

  /** Prefers {@code key} as the boundary, which divides written keys or undoes an earlier merge. */
  boolean splitRegion(Key key, RandomGenerator random) {
    KeyRange range = admin.findRegion(key).range();
    Optional<Key> splitKey =
        key.equals(range.startKey())
            ? SplitKeyGenerator.chooseSplitKey(range, random)
            : Optional.of(key);
    splitKey.ifPresent(newStartKey -> addSampleKey(newStartKey, random));
    return splitKey.isPresent() && admin.splitRegion(splitKey.get());
  }

  boolean mergeRegion(Key key, RandomGenerator random) {
    KeyRange range = admin.findRegion(key).range();
    List<Key> boundaries =
        Stream.of(range.startKey(), range.endKey()).filter(bound -> bound.size() > 0).toList();
    return !boundaries.isEmpty() && admin.mergeRegions(chooseElement(boundaries, random));
  }

  boolean moveRegion(Key key, RandomGenerator random) {
    GroupId sourceGroup = admin.findRegion(key).group();
    List<GroupId> targets = groups.stream().filter(group -> !group.equals(sourceGroup)).toList();
    return !targets.isEmpty() && admin.moveRegion(key, chooseElement(targets, random));
  }

  boolean transferLeader(RandomGenerator random) {
    admin.transferLeader(chooseElement(groups, random), Optional.empty());
    return true;
  }

  private synchronized void addSampleKey(Key key, RandomGenerator random) {
    if (sampleKeys.size() < MIN_SAMPLE_CAPACITY) {
      sampleKeys.add(key);
    } else {
      sampleKeys.set(random.nextInt(sampleKeys.size()), key);
    }
  }

  private static <T> T chooseElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
