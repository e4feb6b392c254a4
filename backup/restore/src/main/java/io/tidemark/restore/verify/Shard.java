package io.tidemark.restore.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.tidemark.api.InvalidInputException;

/**
 * Share {@code number}, from 1, of a verification or a copy that {@code count} processes divide.
 */
public record Shard(int number, int count) {
  public static final Shard ALL = new Shard(1, 1);

  public Shard {
    if (number < 1 || number > count) {
      throw new InvalidInputException(
          "shard number must be from 1 to the shard count: %d/%d".formatted(number, count));
    }
  }

  /** Parses the result of {@link #toString}. */
  public static Shard parse(String text) {
    int separatorIndex = text.indexOf('/');
    Integer number = Ints.tryParse(text.substring(0, Math.max(0, separatorIndex)));
    Integer count = Ints.tryParse(text.substring(separatorIndex + 1));
    if (number == null || count == null) {
      throw new InvalidInputException("expected NUMBER/COUNT, such as 3/16: '%s'".formatted(text));
    }
    return new Shard(number, count);
  }

  /** Assigns the files of a step in turn. The first shard varies, because many steps are small. */
  boolean containsFile(String step, long fileIndex) {
    return Math.floorMod(step.hashCode() + fileIndex, count) == number - 1;
  }

  /** Assigns objects by their names alone. */
  public boolean containsObject(String name) {
    return Math.floorMod(Hashing.murmur3_32_fixed().hashString(name, UTF_8).asInt(), count)
        == number - 1;
  }

  @Override
  public String toString() {
    return number + "/" + count;
  }
}
