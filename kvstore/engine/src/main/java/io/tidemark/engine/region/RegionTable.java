package io.tidemark.engine.region;

import com.google.common.collect.Lists;
import io.tidemark.api.FingerprintedRanges;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.engine.error.CommandRejectedException;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.engine.proto.Rejection;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The regions that a group holds: those that are installed and not released. */
public final class RegionTable {
  private final NavigableMap<Key, Region> regionsByStartKey = new TreeMap<>();

  /** The same ranges as an immutable value, which watermarks share without copying. */
  private RegionSet regionSet = RegionSet.EMPTY;

  /** Built when a standby first needs it after a change of {@link #regionSet}. */
  private @Nullable FingerprintedRanges heldRanges;

  private boolean isInitialized;

  public RegionTable(GroupSnapshot snapshot) {
    isInitialized = snapshot.getInitialized();
    addRegions(snapshot.getRegionsList().stream().map(Region::fromMessage).toList());
  }

  /** Adds the initial regions, unless the group has received them before. */
  public void createRegions(List<KeyRange> ranges) {
    if (isInitialized) {
      return;
    }
    try {
      addRegions(ranges.stream().map(range -> new Region(range, 1)).toList());
    } catch (IllegalArgumentException exception) {
      throw new InvalidInputException(
          "invalid initial regions: " + exception.getMessage(), exception);
    }
    isInitialized = true;
  }

  public boolean isInitialized() {
    return isInitialized;
  }

  public RegionSet getRegionSet() {
    return regionSet;
  }

  public FingerprintedRanges getHeldRanges() {
    if (heldRanges == null) {
      heldRanges =
          new FingerprintedRanges(
              new KeyRanges(regionsByStartKey.values().stream().map(Region::range).toList()));
    }
    return heldRanges;
  }

  public @Nullable Region findRegion(Key key) {
    Map.Entry<Key, Region> entry = regionsByStartKey.floorEntry(key);
    return entry != null && key.compareTo(entry.getValue().range().endKey()) < 0
        ? entry.getValue()
        : null;
  }

  /** Returns the lowest start key of a region that is above {@code key}. */
  public @Nullable Key findNextStartKey(Key key) {
    return regionsByStartKey.higherKey(key);
  }

  public @Nullable Region findRegionEndingAt(Key endKey) {
    Map.Entry<Key, Region> entry = regionsByStartKey.lowerEntry(endKey);
    return entry != null && entry.getValue().range().endKey().equals(endKey)
        ? entry.getValue()
        : null;
  }

  /** Returns the region that contains {@code key}, or rejects the command. */
  public Region getRegion(Key key) {
    Region region = findRegion(key);
    if (region == null) {
      throw new CommandRejectedException(
          Rejection.Reason.WRONG_GROUP, "the group does not hold key '%s'", key);
    }
    return region;
  }

  public boolean holdsKey(Key key) {
    return regionSet.containsKey(key);
  }

  /** Returns a live view of the regions that overlap {@code range}, in key order. */
  public Collection<Region> findOverlapping(KeyRange range) {
    Region first = findRegion(range.startKey());
    Key startKey = first == null ? range.startKey() : first.range().startKey();
    return Collections.unmodifiableCollection(
        regionsByStartKey.subMap(startKey, range.endKey()).values());
  }

  public void addRegions(List<Region> regions) {
    List<KeyRange> ranges = Lists.transform(regions, Region::range);
    heldRanges = null;
    regionSet = regionSet.apply(new RegionSet.Difference(List.of(), ranges));
    regions.forEach(region -> regionsByStartKey.put(region.range().startKey(), region));
  }

  public void removeRegion(Region region) {
    heldRanges = null;
    regionSet = regionSet.without(region.range());
    regionsByStartKey.remove(region.range().startKey());
  }

  /** Replaces {@code region} with the same range at the next epoch, and returns that. */
  public Region raiseEpoch(Region region) {
    var raised = new Region(region.range(), region.epoch() + 1);
    regionsByStartKey.put(region.range().startKey(), raised);
    return raised;
  }

  /** Rejects the command unless the group holds all of {@code range}. */
  public void checkHeld(KeyRange range) {
    Key heldUpTo = range.startKey();
    while (heldUpTo.compareTo(range.endKey()) < 0) {
      heldUpTo = getRegion(heldUpTo).range().endKey();
    }
  }

  public void saveState(GroupSnapshot.Builder snapshot) {
    snapshot.setInitialized(isInitialized);
    regionsByStartKey.values().forEach(region -> snapshot.addRegions(region.toMessage()));
  }
}
