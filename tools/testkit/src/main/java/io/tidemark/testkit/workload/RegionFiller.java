package io.tidemark.testkit.workload;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.StateChecksum;
import io.tidemark.client.TidemarkClient;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.InputChecks;
import io.tidemark.testkit.history.AccountState;
import io.tidemark.testkit.history.LedgerKeys;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** Spreads old entries evenly over the ledger's key space, so that a region move copies data. */
public final class RegionFiller {
  private static final long ACCOUNT_COUNT = 1L << Integer.SIZE;
  private static final int ENTRY_BYTES = 210;
  private static final int ENTRIES_PER_TRANSACTION = 4000;
  private static final int CONCURRENT_TRANSACTIONS = 16;

  /** No payment reaches this sequence, so none reads or replaces such an entry. */
  private static final int ENTRY_SEQUENCE = -1;

  private RegionFiller() {}

  /** Commits about {@code byteCount} bytes of entries, and returns their checksum. */
  public static StateChecksum writeEntries(ClusterConfig config, long byteCount) {
    InputChecks.checkRange("bytes in all regions", byteCount, 0, ACCOUNT_COUNT * ENTRY_BYTES);
    long entryCount = byteCount / ENTRY_BYTES;
    try (var client = TidemarkClient.connect(config)) {
      return ConcurrentCalls.mapAll(
              LongStream.iterate(
                      0, index -> index < entryCount, index -> index + ENTRIES_PER_TRANSACTION)
                  .boxed()
                  .toList(),
              CONCURRENT_TRANSACTIONS,
              firstIndex -> commitEntries(client, firstIndex, entryCount))
          .stream()
          .reduce(StateChecksum.EMPTY, StateChecksum::plus);
    }
  }

  private static StateChecksum commitEntries(
      TidemarkClient client, long firstIndex, long entryCount) {
    Map<Key, ByteString> entries = new HashMap<>();
    StateChecksum checksum = StateChecksum.EMPTY;
    for (long index = firstIndex;
        index < Math.min(entryCount, firstIndex + ENTRIES_PER_TRANSACTION);
        index++) {
      int account = (int) Long.divideUnsigned(index * ACCOUNT_COUNT, entryCount);
      Key key = LedgerKeys.getEntryKey(account, ENTRY_SEQUENCE);
      ByteString value = new AccountState(0, ENTRY_SEQUENCE, index).encodeEntry();
      entries.put(key, value);
      checksum = checksum.plus(StateChecksum.of(key.getBytes(), value.toByteArray()));
    }
    client.runTransaction(transaction -> entries.forEach(transaction::put)).checkCommitted();
    return checksum;
  }
}
