package io.tidemark.compactor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.restore.verify.Shard;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The objects by which the shards of a copy record that they have read back their files of one
 * manifest. They are in its directory, and are deleted with it.
 */
record ShardReceipts(String manifestName) {
  private String getPrefix() {
    // A snapshot's directory can have several manifests.
    return "%scopied-%s-"
        .formatted(
            StoredDirectory.getDirectoryName(manifestName),
            Hashing.farmHashFingerprint64().hashString(manifestName, UTF_8));
  }

  String getName(Shard shard) {
    return "%s%d-of-%d".formatted(getPrefix(), shard.number(), shard.count());
  }

  /** Returns the shards whose receipts are among {@code names}. */
  List<Shard> findShards(Collection<String> names) {
    Pattern pattern =
        Pattern.compile(Pattern.quote(getPrefix()) + "([1-9]\\d{0,8})-of-([1-9]\\d{0,8})");
    return names.stream()
        .map(pattern::matcher)
        .filter(Matcher::matches)
        .filter(name -> Integer.parseInt(name.group(1)) <= Integer.parseInt(name.group(2)))
        .map(name -> new Shard(Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2))))
        .toList();
  }
}
