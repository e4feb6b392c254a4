package io.tidemark.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FingerprintedRangesTest {
  private static final List<String> BOUNDS = List.of("", "b", "c", "d", "e", "f", "");

  @Test
  void everyIntersectionHasOneFingerprintOfItsOwn() {
    List<KeyRanges> sets = IntStream.range(0, 64).mapToObj(this::createSet).toList();
    BiMap<KeyRanges, Long> fingerprints = HashBiMap.create();
    for (KeyRanges set : sets) {
      for (KeyRanges bounds : sets) {
        long fingerprint = new FingerprintedRanges(set).computeFingerprint(bounds);
        assertThat(fingerprints.put(set.intersect(bounds), fingerprint)).isIn(null, fingerprint);
      }
    }
    assertThat(fingerprints).hasSize(sets.size());
  }

  /** A Raft log holds such values. */
  @Test
  void fingerprintNeverChanges() {
    assertThat(new FingerprintedRanges(createSet(0b100101)).computeFingerprint(KeyRanges.ALL))
        .isEqualTo(-4802241484965759224L);
  }

  private KeyRanges createSet(int mask) {
    return new KeyRanges(
        IntStream.range(0, BOUNDS.size() - 1)
            .filter(index -> (mask >> index & 1) != 0)
            .mapToObj(index -> KeyRange.ofUtf8(BOUNDS.get(index), BOUNDS.get(index + 1)))
            .toList());
  }
}
