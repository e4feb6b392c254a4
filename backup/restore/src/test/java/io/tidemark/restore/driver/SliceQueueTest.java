package io.tidemark.restore.driver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multimaps;
import io.tidemark.api.GroupId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A slice is identified by its size, and is led by worker {@code size / 100}. */
class SliceQueueTest {
  private final List<Long> loadedSizes = new ArrayList<>();

  @Test
  void workerLoadsItsOwnSlicesAndThenThoseOfTheBusiestLeader() {
    createQueue(IntStream.of(100, 200, 201, 202, 300))
        .drainSlices(3L, slice -> loadedSizes.add(slice.sizeBytes()));

    assertThat(loadedSizes)
        .startsWith(300L, 200L, 201L)
        .containsExactlyInAnyOrder(100L, 200L, 201L, 202L, 300L);
  }

  @Test
  void workerThatIsFarAheadStealsBeforeItsOwnSlices() {
    createQueue(IntStream.of(100, 101, 102, 103, 104, 105, 200))
        .drainSlices(2L, slice -> loadedSizes.add(slice.sizeBytes()));

    assertThat(loadedSizes).containsExactly(100L, 101L, 200L, 102L, 103L, 104L, 105L);
  }

  @Test
  void limitsConcurrentStealingAndLeavesTheRestToTheLeader() {
    SliceQueue<Long> queue = createQueue(IntStream.range(100, 120));
    List<Long> stolenSizes = new ArrayList<>();

    stealRecursively(queue, stolenSizes);

    assertThat(stolenSizes).hasSize(8);
    assertThat(loadedSizes).hasSize(12).doesNotContainAnyElementsOf(stolenSizes);
  }

  /** Steals without finishing any slice, and lets the leader run once that is refused. */
  private void stealRecursively(SliceQueue<Long> queue, List<Long> stolenSizes) {
    queue.drainSlices(
        2L,
        slice -> {
          stolenSizes.add(slice.sizeBytes());
          stealRecursively(queue, stolenSizes);
        });
    queue.drainSlices(1L, slice -> loadedSizes.add(slice.sizeBytes()));
  }

  private static SliceQueue<Long> createQueue(IntStream sizes) {
    return new SliceQueue<>(
        Multimaps.index(
            sizes.mapToObj(size -> new Slice(List.of(), new GroupId(1), size)).toList(),
            slice -> slice.sizeBytes() / 100));
  }
}
