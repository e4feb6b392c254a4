package io.tidemark.testkit.history;

import static java.time.temporal.ChronoUnit.MICROS;

import com.google.protobuf.ByteString;
import io.tidemark.testkit.proto.PostingMessage;
import io.tidemark.testkit.proto.TransactionRecordMessage;
import java.time.Instant;
import java.util.OptionalLong;

/** Converts transaction records to and from their stored form. Times keep microseconds. */
final class HistoryCodec {
  static final ByteString HEADER = ByteString.copyFromUtf8("tidemark-history 1\n");

  private HistoryCodec() {}

  static TransactionRecordMessage encodeRecord(TransactionRecord record) {
    long invocationMicros = MICROS.between(Instant.EPOCH, record.invocationTime());
    var message =
        TransactionRecordMessage.newBuilder()
            .setStartTs(record.startTs())
            .setInvocationUnixMicros(invocationMicros)
            .setDurationMicros(
                MICROS.between(Instant.EPOCH, record.completionTime()) - invocationMicros);
    switch (record.outcome()) {
      case COMMITTED -> message.setCommitTs(record.commitTs().orElseThrow());
      case UNKNOWN -> message.setMinCommitTs(record.commitTs().orElseThrow());
      case ABORTED -> {}
    }
    for (Posting posting : record.postings()) {
      message.addPostings(
          PostingMessage.newBuilder()
              .setAccount(posting.account())
              .setAmount(posting.amount())
              .setPreviousBalance(posting.previousState().balance())
              .setPreviousSequence(posting.previousState().sequence())
              .setPreviousPaymentTs(posting.previousState().paymentTs()));
    }
    return message.build();
  }

  static TransactionRecord decodeRecord(TransactionRecordMessage message) {
    return switch (message.getOutcomeCase()) {
      case COMMIT_TS ->
          decodeRecord(message, Outcome.COMMITTED, OptionalLong.of(message.getCommitTs()));
      case MIN_COMMIT_TS ->
          decodeRecord(message, Outcome.UNKNOWN, OptionalLong.of(message.getMinCommitTs()));
      case OUTCOME_NOT_SET -> decodeRecord(message, Outcome.ABORTED, OptionalLong.empty());
    };
  }

  private static TransactionRecord decodeRecord(
      TransactionRecordMessage message, Outcome outcome, OptionalLong commitTs) {
    Instant invocationTime = Instant.EPOCH.plus(message.getInvocationUnixMicros(), MICROS);
    return new TransactionRecord(
        outcome,
        message.getStartTs(),
        commitTs,
        invocationTime,
        invocationTime.plus(message.getDurationMicros(), MICROS),
        message.getPostingsList().stream().map(HistoryCodec::decodePosting).toList());
  }

  private static Posting decodePosting(PostingMessage message) {
    return new Posting(
        message.getAccount(),
        message.getAmount(),
        new AccountState(
            message.getPreviousBalance(),
            message.getPreviousSequence(),
            message.getPreviousPaymentTs()));
  }
}
