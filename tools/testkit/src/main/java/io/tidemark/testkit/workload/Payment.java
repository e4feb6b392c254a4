package io.tidemark.testkit.workload;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Transaction;
import io.tidemark.client.TransactionAttempts;
import io.tidemark.client.TransactionId;
import io.tidemark.testkit.history.AccountState;
import io.tidemark.testkit.history.LedgerKeys;
import io.tidemark.testkit.history.Outcome;
import io.tidemark.testkit.history.Posting;
import io.tidemark.testkit.history.TransactionRecord;
import io.tidemark.testkit.history.Write;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A transaction in which the first of {@code accounts} pays {@code amount} times its index to each
 * other one. Equal amounts would give them equal values, which compress.
 */
record Payment(int[] accounts, long amount) {
  private static final long MAX_AMOUNT = 10_000;

  static Payment createRandom(int[] accounts, RandomGenerator random) {
    return new Payment(accounts, random.nextLong(1, MAX_AMOUNT + 1));
  }

  int getWriteCount() {
    return accounts.length * Posting.WRITE_COUNT;
  }

  /**
   * Repeats an aborted attempt until the client's timeout, and returns the result of the last one.
   */
  CommitResult commitWithRetries(
      TidemarkClient client, Consumer<TransactionRecord> history, Runnable retryListener) {
    try (TransactionAttempts attempts = client.startAttempts()) {
      CommitResult result =
          attemptCommit(client, attempts::beginTransaction, Transaction::commit, history);
      while (attempts.tryAwaitRetry(result)) {
        retryListener.run();
        result = attemptCommit(client, attempts::beginTransaction, Transaction::commit, history);
      }
      return result;
    }
  }

  /**
   * Makes one attempt, and passes it to {@code history} unless it fails before its first write.
   *
   * @param starter begins the transaction on {@code client}
   * @param finisher commits the transaction, or ends it in some other way
   */
  CommitResult attemptCommit(
      TidemarkClient client,
      Supplier<Transaction> starter,
      Function<Transaction, CommitResult> finisher,
      Consumer<TransactionRecord> history) {
    Instant invocationTime = Instant.now();
    Transaction transaction;
    List<Posting> postings;
    try {
      transaction = starter.get();
      postings = readPostings(transaction);
    } catch (UnavailableException e) {
      return new CommitResult.Aborted(e);
    }
    postings.forEach(posting -> bufferWrites(transaction, posting));
    CommitResult result = resolveIfUnknown(client, finisher.apply(transaction));
    history.accept(
        new TransactionRecord(
            Outcome.of(result),
            transaction.getStartTs(),
            findRecordedTs(result),
            invocationTime,
            Instant.now(),
            postings));
    return result;
  }

  private static CommitResult resolveIfUnknown(TidemarkClient client, CommitResult result) {
    if (result instanceof CommitResult.Unknown(TransactionId transaction, long minCommitTs, _)) {
      try {
        return client.resolveOutcome(transaction);
      } catch (TidemarkException e) {
        return new CommitResult.Unknown(transaction, minCommitTs, e);
      }
    }
    return result;
  }

  private static OptionalLong findRecordedTs(CommitResult result) {
    return switch (result) {
      case CommitResult.Committed(long commitTs) -> OptionalLong.of(commitTs);
      case CommitResult.Unknown(_, long minCommitTs, _) -> OptionalLong.of(minCommitTs);
      case CommitResult.Aborted _ -> OptionalLong.empty();
    };
  }

  private List<Posting> readPostings(Transaction transaction) {
    List<Key> keys = Arrays.stream(accounts).mapToObj(LedgerKeys::getBalanceKey).toList();
    Map<Key, ByteString> values = transaction.getAll(keys);
    List<Posting> postings = new ArrayList<>(accounts.length);
    for (int index = 0; index < accounts.length; index++) {
      postings.add(
          new Posting(
              accounts[index],
              index == 0 ? -amount * accounts.length * (accounts.length - 1) / 2 : amount * index,
              AccountState.decodeValue(values.get(keys.get(index)))));
    }
    return postings;
  }

  private static void bufferWrites(Transaction transaction, Posting posting) {
    for (Write write : posting.listWrites(transaction.getStartTs())) {
      if (write.value() == null) {
        transaction.delete(write.key());
      } else {
        transaction.put(write.key(), write.value());
      }
    }
  }
}
