package example;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.client.CommitResult;
import io.tidemark.client.KeyValue;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Transaction;
import io.tidemark.runtime.config.ClusterConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Makes concurrent transfers between a few accounts, then prints their balances. */
public final class Transfers {
  private static final String PREFIX = "account/";
  private static final int ACCOUNT_COUNT = 7;
  private static final int TRANSFER_COUNT = 20;

  private Transfers() {}

  public static void main(String[] arguments) {
    if (arguments.length != 1) {
      System.err.println("usage: Transfers CLUSTER_CONFIG_FILE");
      System.exit(2);
    }
    try (var client = TidemarkClient.connect(ClusterConfig.load(Path.of(arguments[0])))) {
      List<CompletableFuture<CommitResult>> results =
          IntStream.range(0, TRANSFER_COUNT)
              .mapToObj(index -> client.runTransactionAsync(createTransfer(index)))
              .toList();
      int committedCount = 0;
      for (CompletableFuture<CommitResult> result : results) {
        switch (result.join()) {
          case CommitResult.Committed _ -> committedCount++;
          case CommitResult.Aborted(var cause) -> System.out.println("not applied: " + cause);
          case CommitResult.Unknown(var transaction, _, _) ->
              System.out.println("answered late: " + client.resolveOutcome(transaction));
        }
      }
      System.out.println(committedCount + " of " + TRANSFER_COUNT + " transfers committed");
      printBalances(client.openSnapshot());
    }
  }

  /** The body runs again after a conflict, so it has no effect outside its transaction. */
  private static Consumer<Transaction> createTransfer(int index) {
    long amount = index + 1;
    return transaction -> {
      addToBalance(transaction, index % ACCOUNT_COUNT, -amount);
      addToBalance(transaction, (index + 1) % ACCOUNT_COUNT, amount);
    };
  }

  private static void addToBalance(Transaction transaction, int account, long amount) {
    Key key = Key.ofUtf8(PREFIX + account);
    long balance = transaction.get(key).map(Transfers::parseBalance).orElse(0L);
    transaction.put(key, ByteString.copyFromUtf8(Long.toString(balance + amount)));
  }

  private static void printBalances(Snapshot snapshot) {
    KeyRanges accounts = KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8(PREFIX)));
    long total = 0;
    for (KeyValue pair : snapshot.scan(accounts).toList()) {
      long balance = parseBalance(pair.value());
      System.out.println(pair.key() + ": " + balance);
      total += balance;
    }
    System.out.println("total: " + total);
  }

  private static long parseBalance(ByteString value) {
    return Long.parseLong(value.toStringUtf8());
  }
}
