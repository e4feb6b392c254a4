package io.tidemark.coverage;

/** What a span of a {@link CoverageMap} refers to. Values are compared by identity. */
sealed interface SpanValue permits SpanValue.Absent, TimestampCell {
  /** The states of a span that has no timestamp. */
  enum Absent implements SpanValue {
    /** Outside the map's ranges. */
    UNTRACKED,
    /** Inside the map's ranges, and never reported. */
    UNKNOWN
  }
}
