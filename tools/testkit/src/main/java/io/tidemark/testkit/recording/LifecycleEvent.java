package io.tidemark.testkit.recording;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An acknowledged task command. Times are on the clock of {@link StorageEvent}. */
public record LifecycleEvent(Action action, Task task, long invokedNanos, long acknowledgedNanos) {
  /** The command that was acknowledged. */
  public enum Action {
    START,
    PAUSE,
    RESUME,
    REMOVE
  }

  /** A range with UTF-8 bounds. An empty {@code endKey} is unbounded. */
  public record Bounds(String startKey, String endKey) {
    public static KeyRanges toKeyRanges(List<Bounds> bounds) {
      return new KeyRanges(
          bounds.stream().map(range -> KeyRange.ofUtf8(range.startKey, range.endKey)).toList());
    }
  }

  /**
   * One incarnation, as the operator who started it knows it.
   *
   * @param destination the directory of its storage below that of the run; empty for a task's first
   */
  public record Task(
      String name,
      String incarnation,
      long startTs,
      List<Bounds> ranges,
      @Nullable Duration retention,
      String destination) {
    /** Returns the prefix of the incarnation's objects. */
    public String toDirectory() {
      return (destination.isEmpty() ? "" : destination + "/") + name + "/" + incarnation + "/";
    }

    public String toStorageUrl(String rootUrl) {
      return destination.isEmpty() ? rootUrl : rootUrl + "/" + destination;
    }

    public KeyRanges toKeyRanges() {
      return Bounds.toKeyRanges(ranges);
    }
  }
}
