package io.tidemark.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;

/** Checks that the pages of one listing are in the order of their names' UTF-8 bytes. */
public final class ListingOrder {
  private final String url;
  private String previousName;

  public ListingOrder(String url, String startAfter) {
    this.url = url;
    this.previousName = startAfter;
  }

  public static int compareNames(String first, String second) {
    return Arrays.compareUnsigned(first.getBytes(UTF_8), second.getBytes(UTF_8));
  }

  /** A whole page is checked before its use, because a caller may stop at its first object. */
  public void checkPage(List<ObjectSummary> objects) {
    for (ObjectSummary object : objects) {
      if (compareNames(previousName, object.name()) >= 0) {
        throw new StorageAccessException(
            "storage does not list objects in name order: %s has %s after %s; copy its objects to a directory or to supported storage"
                .formatted(url, object.name(), previousName),
            null);
      }
      previousName = object.name();
    }
  }
}
