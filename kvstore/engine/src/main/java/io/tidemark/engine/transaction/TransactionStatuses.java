package io.tidemark.engine.transaction;

import io.tidemark.api.proto.TransactionStatus;

/** Builds {@link TransactionStatus} messages. */
final class TransactionStatuses {
  static final TransactionStatus ABSENT =
      TransactionStatus.newBuilder().setState(TransactionStatus.State.ABSENT).build();
  static final TransactionStatus ROLLED_BACK =
      TransactionStatus.newBuilder().setState(TransactionStatus.State.ROLLED_BACK).build();

  private TransactionStatuses() {}

  static TransactionStatus createPending(long minCommitTs) {
    return TransactionStatus.newBuilder()
        .setState(TransactionStatus.State.PENDING)
        .setMinCommitTs(minCommitTs)
        .build();
  }

  static TransactionStatus createCommitted(long commitTs) {
    return TransactionStatus.newBuilder()
        .setState(TransactionStatus.State.COMMITTED)
        .setCommitTs(commitTs)
        .build();
  }
}
