package io.tidemark.testkit.bench.rollback;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.client.TidemarkClient;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.testkit.history.AccountState;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/** Keys outside the ledger, with values like its entries. */
record Tenant(TidemarkClient client, int keyCount) {
  static final String PREFIX = "t/";
  static final KeyRanges RANGES = KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8(PREFIX)));

  /** The size of one key and its value. */
  static final int PAIR_BYTES = createKey(0).size() + createValue(0, 0).size();

  /** A region of a 1 GB tenant is then just below the size at which it would be split. */
  private static final int REGION_COUNT = 18;

  private static final int KEYS_PER_TRANSACTION = 2000;
  private static final int CONCURRENT_TRANSACTIONS = 16;

  /** Divides the keys into regions, which the first {@code groupCount} groups hold in turn. */
  void placeRegions(int groupCount) {
    var groups = client.getAdmin().listGroups();
    for (int index = 0; index < REGION_COUNT; index++) {
      Key startKey = createKey((int) ((long) keyCount * index / REGION_COUNT));
      var _ = client.getAdmin().splitRegion(startKey);
      var _ =
          client
              .getAdmin()
              .moveRegion(startKey, new GroupId(groups.get(index % groupCount).getGroup()));
    }
  }

  /** Gives every key a value that depends on {@code generation}. */
  void writeAllKeys(int generation) {
    // Each transaction of a stride is in another region, so all groups work at once.
    int transactionCount = Math.ceilDiv(keyCount, KEYS_PER_TRANSACTION);
    int stride = Math.ceilDiv(transactionCount, REGION_COUNT);
    List<Integer> transactions =
        IntStream.range(0, transactionCount)
            .boxed()
            .sorted(Comparator.comparingInt(index -> index % stride))
            .toList();
    ConcurrentCalls.runAll(
        transactions,
        CONCURRENT_TRANSACTIONS,
        transactionIndex -> {
          int firstIndex = transactionIndex * KEYS_PER_TRANSACTION;
          client
              .runTransaction(
                  transaction ->
                      IntStream.range(
                              firstIndex, Math.min(keyCount, firstIndex + KEYS_PER_TRANSACTION))
                          .forEach(
                              index ->
                                  transaction.put(
                                      createKey(index), createValue(index, generation))))
              .checkCommitted();
        });
  }

  private static Key createKey(int index) {
    return Key.ofUtf8(PREFIX + HexFormat.of().toHexDigits(index));
  }

  private static ByteString createValue(int index, int generation) {
    return new AccountState(0, generation, index).encodeEntry();
  }
}
