package io.tidemark.api;

import io.tidemark.api.RegionSet.Chunk;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the chunks of a {@link RegionSet}, and unpacks only the regions that it returns.
 */
final class RegionCursor implements Iterator<KeyRange> {
  private final List<Chunk> chunks;
  private int chunkIndex;
  private int index;

  /** The regions of the current chunk, or null until they are needed. */
  private @Nullable PackedRanges regions;

  RegionCursor(List<Chunk> chunks) {
    this.chunks = chunks;
  }

  @Override
  public boolean hasNext() {
    return regions != null || chunkIndex < chunks.size();
  }

  @Override
  public KeyRange next() {
    KeyRange region = peek();
    skipRegion();
    return region;
  }

  KeyRange peek() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return getRegions().get(index);
  }

  /** Advances both cursors until their next regions differ or one of them ends. */
  @SuppressWarnings("ReferenceEquality") // Identity is what makes a shared chunk cheap to skip.
  void skipEqualRegions(RegionCursor other) {
    while (hasNext() && other.hasNext()) {
      if (index == other.index && chunks.get(chunkIndex) == other.chunks.get(other.chunkIndex)) {
        skipChunk();
        other.skipChunk();
      } else if (getRegions().hasEqualRange(index, other.getRegions(), other.index)) {
        skipRegion();
        other.skipRegion();
      } else {
        return;
      }
    }
  }

  private PackedRanges getRegions() {
    if (regions == null) {
      regions = chunks.get(chunkIndex).regions();
    }
    return regions;
  }

  private void skipRegion() {
    if (++index == getRegions().size()) {
      skipChunk();
    }
  }

  private void skipChunk() {
    chunkIndex++;
    index = 0;
    regions = null;
  }
}
