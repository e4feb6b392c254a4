package io.tidemark.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.registry.task.TaskSpec;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SnapshotScannerTest {
  private static final GroupId GROUP = new GroupId(1);
  private static final TaskSpec FIRST =
      new TaskSpec(
          new TaskName("task"),
          new IncarnationId("a"),
          "file:///a",
          100,
          KeyRanges.ALL,
          Duration.ofSeconds(1));
  private static final TaskSpec SECOND =
      FIRST.createDestination(new IncarnationId("b"), "file:///b", 100);
  private static final TaskSpec ADDED =
      FIRST.createDestination(new IncarnationId("c"), "file:///c", 200);
  private static final List<Change> ROWS =
      Stream.of("a", "b", "c")
          .map(key -> new Change(Key.ofUtf8(key), 50, ByteString.EMPTY))
          .toList();

  private final SnapshotScanner scanner =
      new SnapshotScanner(this::scanStore, Long.MAX_VALUE, 1 << 20);
  private KeyRanges scannableRanges = KeyRanges.ALL;
  private int scanCount;

  @BeforeEach
  void registerTasks() {
    scanner.updateTasks(List.of(FIRST, SECOND, ADDED));
  }

  private SnapshotPage scanStore(GroupId group, KeyRanges ranges, long snapshotTs, int maxBytes) {
    scanCount++;
    KeyRanges covered = ranges.intersect(scannableRanges);
    return new SnapshotPage(
        covered, ROWS.stream().filter(row -> covered.contains(row.key())).toList());
  }

  private SnapshotPage scanPage(TaskSpec spec, String startKey, String endKey) {
    return scanner.scanPage(spec, GROUP, KeyRanges.of(KeyRange.ofUtf8(startKey, endKey)), 1 << 20);
  }

  @Test
  void destinationsOfOneStartTimeShareAPageWithinTheirOwnBounds() {
    assertThat(scanPage(FIRST, "a", "z").changes()).isEqualTo(ROWS);
    assertThat(scanPage(SECOND, "b", "c"))
        .isEqualTo(new SnapshotPage(KeyRanges.of(KeyRange.ofUtf8("b", "c")), ROWS.subList(1, 2)));
    assertThat(scanCount).isEqualTo(1);

    assertThat(scanPage(ADDED, "a", "z").changes()).isEqualTo(ROWS);
    assertThat(scanCount).isEqualTo(2);
  }

  @Test
  void scansAgainWhatWasNotScannable() {
    scannableRanges = KeyRanges.of(KeyRange.ofUtf8("b", "z"));
    assertThat(scanPage(FIRST, "a", "z").changes()).isEqualTo(ROWS.subList(1, 3));

    scannableRanges = KeyRanges.ALL;
    assertThat(scanPage(SECOND, "a", "z").changes()).isEqualTo(ROWS);
  }
}
