package io.tidemark.launcher.plan;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.Limits;
import io.tidemark.runtime.file.TextFiles;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;

/** The boundaries between the first regions of a cluster. */
public final class SplitKeys {
  private SplitKeys() {}

  /** Divides the accounts of the ledger workload, {@code a/00000000} to {@code a/ffffffff}. */
  static List<Key> divideLedger(int regionCount) {
    return LongStream.range(1, regionCount)
        .mapToObj(
            index -> HexFormat.of().toHexDigits((int) ((index << Integer.SIZE) / regionCount)))
        .map(account -> Key.ofUtf8("a/" + account))
        .toList();
  }

  /** Reads one hex key per line, and returns the distinct keys in order. */
  public static List<Key> readFile(Path file) {
    return TextFiles.parseLines(file, SplitKeys::parseKey).stream().sorted().distinct().toList();
  }

  private static Key parseKey(String hex) {
    try {
      Key key = Key.parseHex(hex);
      Limits.checkKeySize(key.size());
      return key;
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("split key is not hexadecimal: '" + hex + "'", e);
    }
  }
}
