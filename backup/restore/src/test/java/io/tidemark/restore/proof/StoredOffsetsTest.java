package io.tidemark.restore.proof;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.runtime.concurrent.ThreadPool;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoredOffsetsTest {
  @Test
  void threadsMayLookUpUnknownGroupsAtOnce() {
    var offsets = new StoredOffsets();
    var expected = new OffsetRange(0, 5);

    try (var pool = new ThreadPool("find-holes", 8)) {
      List<Long> holeCounts =
          pool.mapAll(
              Collections.nCopies(8, 200_000),
              groupCount ->
                  IntStream.rangeClosed(1, groupCount)
                      .filter(group -> offsets.findHole(new GroupId(group), expected).isPresent())
                      .count());

      assertThat(holeCounts).containsOnly(200_000L);
    }
  }
}
