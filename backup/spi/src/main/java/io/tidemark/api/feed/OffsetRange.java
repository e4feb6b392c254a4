package io.tidemark.api.feed;

import static com.google.common.base.Preconditions.checkArgument;

/** The possibly empty half-open interval {@code [first, last)} of changelog offsets. */
public record OffsetRange(long first, long last) {
  public OffsetRange {
    checkArgument(
        0 <= first && first <= last, "invalid offset range: first=%s, last=%s", first, last);
  }

  /** Returns the smallest interval that encloses both. */
  public OffsetRange span(OffsetRange other) {
    return new OffsetRange(Math.min(first, other.first), Math.max(last, other.last));
  }

  @Override
  public String toString() {
    return "[" + first + ", " + last + ")";
  }
}
