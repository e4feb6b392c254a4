package io.tidemark.testkit.history;

import java.util.List;

/**
 * One account's part in a payment: two writes, to the balance and to an entry.
 *
 * @param previousState the state that the transaction read
 */
public record Posting(int account, long amount, AccountState previousState) {
  public static final int WRITE_COUNT = 2;

  /** Each posting whose sequence is a multiple of this deletes an entry instead of adding one. */
  private static final int DELETE_PERIOD = 4;

  /** Returns the account's state after the transaction that started at {@code startTs}. */
  public AccountState computeState(long startTs) {
    return new AccountState(
        previousState.balance() + amount, previousState.sequence() + 1, startTs);
  }

  /** Returns the writes of this posting in the transaction that started at {@code startTs}. */
  public List<Write> listWrites(long startTs) {
    AccountState state = computeState(startTs);
    int sequence = state.sequence();
    var balanceWrite =
        new Write(
            LedgerKeys.getBalanceKey(account),
            previousState.equals(AccountState.INITIAL) ? null : previousState.encodeBalance(),
            state.encodeBalance());
    var entryWrite =
        sequence % DELETE_PERIOD == 0
            ? new Write(
                LedgerKeys.getEntryKey(account, sequence - 1), previousState.encodeEntry(), null)
            : new Write(LedgerKeys.getEntryKey(account, sequence), null, state.encodeEntry());
    return List.of(balanceWrite, entryWrite);
  }
}
