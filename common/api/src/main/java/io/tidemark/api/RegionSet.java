package io.tidemark.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sorted set of disjoint regions. Unlike {@link KeyRanges}, it keeps the boundary
 * between adjacent regions.
 *
 * <p>Regions are stored in chunks, and a modified set shares every untouched chunk with its parent.
 * An update copies one chunk and the chunk index, and {@link #diffFrom} skips shared chunks, so the
 * cost of a watermark follows churn rather than the region count.
 */
public final class RegionSet implements Iterable<KeyRange> {
  public static final RegionSet EMPTY = new RegionSet(List.of(), 0);

  private static final int CHUNK_SIZE = 96;

  private final List<Chunk> chunks;
  private final int size;

  /** The regions that one set has and another lacks, and the reverse, each in key order. */
  public record Difference(List<KeyRange> removed, List<KeyRange> added) {}

  record Chunk(KeyRange bounds, PackedRanges regions) {
    static Chunk of(List<KeyRange> regions) {
      var bounds = new KeyRange(regions.getFirst().startKey(), regions.getLast().endKey());
      return new Chunk(bounds, PackedRanges.copyOf(regions));
    }
  }

  private RegionSet(List<Chunk> chunks, int size) {
    this.chunks = chunks;
    this.size = size;
  }

  public static RegionSet of(KeyRange... regions) {
    return copyOf(List.of(regions));
  }

  /** Returns the set of {@code regions}, which may be in any order but must be disjoint. */
  public static RegionSet copyOf(Collection<KeyRange> regions) {
    List<KeyRange> sorted = new ArrayList<>(regions);
    sorted.sort(null);
    for (int index = 1; index < sorted.size(); index++) {
      checkDisjoint(sorted.get(index - 1), sorted.get(index));
    }
    return new RegionSet(createChunks(sorted), sorted.size());
  }

  /** Returns this set plus {@code region}, which must not overlap a member. */
  public RegionSet with(KeyRange region) {
    if (isEmpty()) {
      return of(region);
    }
    int chunkIndex = findChunkIndex(region.startKey());
    PackedRanges regions = chunks.get(chunkIndex).regions();
    int index = SortedRanges.findFirstEndingAfter(regions, region.startKey());
    if (index < regions.size()) {
      checkDisjoint(region, regions.get(index));
    }
    return replaceChunk(chunkIndex, regions.withRange(index, region));
  }

  /** Returns this set minus {@code region}, which must be a member. */
  public RegionSet without(KeyRange region) {
    checkArgument(findOverlapping(region).contains(region), "region %s is not in the set", region);
    int chunkIndex = findChunkIndex(region.startKey());
    PackedRanges regions = chunks.get(chunkIndex).regions();
    int index = SortedRanges.findFirstEndingAfter(regions, region.startKey());
    return replaceChunk(chunkIndex, regions.withoutRange(index));
  }

  public RegionSet apply(Difference difference) {
    if (isEmpty() && difference.removed().isEmpty()) {
      return copyOf(difference.added());
    }
    RegionSet result = this;
    for (KeyRange region : difference.removed()) {
      result = result.without(region);
    }
    for (KeyRange region : difference.added()) {
      result = result.with(region);
    }
    return result;
  }

  /** Returns this set with the keys of {@code ranges} cut out of its regions. */
  public RegionSet subtract(KeyRanges ranges) {
    if (ranges.isEmpty()) {
      return this;
    }
    List<KeyRange> overlapping =
        ranges.ranges().stream()
            .flatMap(range -> findOverlapping(range).stream())
            .distinct()
            .toList();
    KeyRanges remaining = ranges.complement();
    return apply(
        new Difference(
            overlapping,
            overlapping.stream().flatMap(region -> remaining.clip(region).stream()).toList()));
  }

  /** Returns the difference for which {@code parent.apply(difference)} equals this set. */
  public Difference diffFrom(RegionSet parent) {
    List<KeyRange> removed = new ArrayList<>();
    List<KeyRange> added = new ArrayList<>();
    var oldRegions = new RegionCursor(parent.chunks);
    var newRegions = new RegionCursor(chunks);
    for (oldRegions.skipEqualRegions(newRegions);
        oldRegions.hasNext() && newRegions.hasNext();
        oldRegions.skipEqualRegions(newRegions)) {
      if (oldRegions.peek().compareTo(newRegions.peek()) < 0) {
        removed.add(oldRegions.next());
      } else {
        added.add(newRegions.next());
      }
    }
    oldRegions.forEachRemaining(removed::add);
    newRegions.forEachRemaining(added::add);
    return new Difference(removed, added);
  }

  /** Returns whether a region contains {@code key}. Every write of a replica checks this. */
  public boolean containsKey(Key key) {
    return !isEmpty() && chunks.get(findChunkIndex(key)).regions().containsKey(key);
  }

  /** Returns the whole regions that overlap {@code range}, in key order. */
  public List<KeyRange> findOverlapping(KeyRange range) {
    List<KeyRange> overlapping = new ArrayList<>();
    for (int index = findChunkIndex(range.startKey());
        index < chunks.size() && chunks.get(index).bounds().overlaps(range);
        index++) {
      overlapping.addAll(SortedRanges.findOverlapping(chunks.get(index).regions(), range));
    }
    return overlapping;
  }

  /** Returns the parts of {@code range} that regions cover, in key order. */
  public List<KeyRange> clip(KeyRange range) {
    return SortedRanges.clip(findOverlapping(range), range);
  }

  public int size() {
    return size;
  }

  /** Returns the allocated bytes of all chunks, shared or not. */
  public long countHeapBytes() {
    return chunks.stream().mapToLong(chunk -> chunk.regions().countHeapBytes()).sum();
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public Stream<KeyRange> stream() {
    return chunks.stream().flatMap(chunk -> chunk.regions().stream());
  }

  @Override
  public Iterator<KeyRange> iterator() {
    return new RegionCursor(chunks);
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof RegionSet other && Iterables.elementsEqual(this, other);
  }

  @Override
  public int hashCode() {
    return stream().mapToInt(KeyRange::hashCode).sum();
  }

  @Override
  public String toString() {
    return Iterables.toString(this);
  }

  /** Returns the first chunk that ends after {@code key}, else the last chunk. */
  private int findChunkIndex(Key key) {
    int lowIndex = 0;
    int highIndex = chunks.size() - 1;
    while (lowIndex < highIndex) {
      int middleIndex = (lowIndex + highIndex) >>> 1;
      if (key.compareTo(chunks.get(middleIndex).bounds().endKey()) < 0) {
        highIndex = middleIndex;
      } else {
        lowIndex = middleIndex + 1;
      }
    }
    return lowIndex;
  }

  private RegionSet replaceChunk(int chunkIndex, List<KeyRange> regions) {
    List<Chunk> newChunks = new ArrayList<>(chunks);
    int newSize = size - newChunks.remove(chunkIndex).regions().size() + regions.size();
    List<KeyRange> newRegions = regions;
    if (regions.size() < CHUNK_SIZE / 4 && chunkIndex < newChunks.size()) {
      newRegions = new ArrayList<>(regions);
      newRegions.addAll(newChunks.remove(chunkIndex).regions());
    }
    newChunks.addAll(chunkIndex, createChunks(newRegions));
    return new RegionSet(newChunks, newSize);
  }

  private static List<Chunk> createChunks(List<KeyRange> regions) {
    if (regions.size() <= CHUNK_SIZE) {
      return regions.isEmpty() ? List.of() : List.of(Chunk.of(regions));
    }
    int evenSize = Math.ceilDiv(regions.size(), Math.ceilDiv(regions.size(), CHUNK_SIZE));
    return Lists.partition(regions, evenSize).stream().map(Chunk::of).toList();
  }

  private static void checkDisjoint(KeyRange first, KeyRange second) {
    checkArgument(!first.overlaps(second), "regions %s and %s overlap", first, second);
  }
}
