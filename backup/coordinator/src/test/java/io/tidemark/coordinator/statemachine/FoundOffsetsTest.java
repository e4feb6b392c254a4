package io.tidemark.coordinator.statemachine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.feed.OffsetRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FoundOffsetsTest {
  private static final GroupId GROUP = new GroupId(1);

  @ParameterizedTest
  @CsvSource({"4, 4, 8", "8, 30, 4", "4, 8, 8"})
  void reopenedStreamAddsNoOffsets(long first, long last, long otherFirst) {
    var offsets = new FoundOffsets();
    offsets.addPrefix(GROUP, new OffsetRange(first, last));
    offsets.addPrefix(GROUP, new OffsetRange(otherFirst, otherFirst));
    assertThat(offsets.getPrefixes()).containsEntry(GROUP, new OffsetRange(first, last));
  }
}
