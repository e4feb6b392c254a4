package io.tidemark.api;

/**
 * A set of Raft commands, messages and stored formats. A process uses one only when the active
 * version of its cluster includes it, which means that every process of the cluster supports it.
 */
public enum ProtocolVersion {
  /** Releases 0.1.0 to 0.4.0. */
  V1(1),
  /** Release 0.5.0. */
  V2(2),
  /** Release 0.6.0. */
  V3(3),
  /** Release 0.7.0. */
  V4(4);

  /** The newest version that this program supports. */
  public static final ProtocolVersion LATEST = V4;

  /** The oldest version at which this program runs. Earlier ones occur only in stored data. */
  public static final ProtocolVersion OLDEST_ACTIVE = V3;

  private final int number;

  ProtocolVersion(int number) {
    this.number = number;
  }

  /**
   * Returns the version with {@code number}.
   *
   * @throws InvalidInputException if this program does not support it
   */
  public static ProtocolVersion fromNumber(int number) {
    for (ProtocolVersion version : values()) {
      if (version.number == number) {
        return version;
      }
    }
    throw new InvalidInputException(
        "the cluster uses protocol version %d, and this program supports at most version %d; upgrade the program"
            .formatted(number, LATEST.number));
  }

  public int getNumber() {
    return number;
  }

  public boolean isAtLeast(ProtocolVersion other) {
    return number >= other.number;
  }
}
