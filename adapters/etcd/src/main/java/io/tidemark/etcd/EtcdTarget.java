package io.tidemark.etcd;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.source.Row;
import io.tidemark.etcd.proto.Compare;
import io.tidemark.etcd.proto.DeleteRangeRequest;
import io.tidemark.etcd.proto.PutRequest;
import io.tidemark.etcd.proto.RangeRequest;
import io.tidemark.etcd.proto.RequestOp;
import io.tidemark.etcd.proto.TxnRequest;
import java.util.List;
import java.util.Optional;

/** Writes rows in transactions that commit only while the restore's progress key exists. */
record EtcdTarget(EtcdClient client) implements BatchTarget {
  private static final Key PROGRESS_KEY = Key.ofUtf8("/tidemark/unfinished-restore");

  /** The default of etcd's {@code --max-txn-ops}. */
  private static final int MAX_TRANSACTION_ROW_COUNT = 128;

  @Override
  public List<Row> scanRows(KeyRange range, int maxBytes) {
    List<Row> page = client.scanRows(EtcdClient.CURRENT_REVISION, range, maxBytes);
    List<Row> rows = page.stream().filter(row -> !row.key().equals(PROGRESS_KEY)).toList();
    Key nextKey = PROGRESS_KEY.getSuccessor();
    return rows.isEmpty() && !page.isEmpty() && range.contains(nextKey)
        ? scanRows(new KeyRange(nextKey, range.endKey()), maxBytes)
        : rows;
  }

  @Override
  public void writeRows(List<Row> rows) {
    Lists.partition(rows, MAX_TRANSACTION_ROW_COUNT).forEach(this::writeTransaction);
  }

  /** Halves a transaction that exceeds the target's {@code --max-request-bytes}. */
  private void writeTransaction(List<Row> rows) {
    var request =
        TxnRequest.newBuilder()
            .addCompare(compareProgress().setResult(Compare.Result.GREATER).setVersion(0));
    for (Row row : rows) {
      if (row.key().equals(PROGRESS_KEY)) {
        throw new InvalidInputException(
            "the backup has the key '%s', so its source held an unfinished restore at that time"
                .formatted(PROGRESS_KEY));
      }
      request.addSuccess(RequestOp.newBuilder().setPut(createPut(row)));
    }
    try {
      if (!commitTransaction(request)) {
        throw new InvalidInputException(
            "another process has ended the restore: the target has no key '%s'"
                .formatted(PROGRESS_KEY));
      }
    } catch (EtcdClient.TooLargeException _) {
      if (rows.size() == 1) {
        writeLargeRow(rows.getFirst());
      } else {
        writeTransaction(rows.subList(0, rows.size() / 2));
        writeTransaction(rows.subList(rows.size() / 2, rows.size()));
      }
    }
  }

  /** The largest value that the source accepted leaves no space for a comparison. */
  private void writeLargeRow(Row row) {
    try {
      client.callMember(EtcdClient.LONG_TIMEOUT, stub -> stub.put(createPut(row)));
    } catch (EtcdClient.TooLargeException e) {
      throw new InvalidInputException(
          ("the target cannot hold key '%s', whose value has %d bytes; raise its"
                  + " --max-request-bytes limit and repeat the restore (%s)")
              .formatted(row.key(), row.value().size(), e.getMessage()),
          e);
    }
  }

  @Override
  public Optional<String> readProgress() {
    var request = RangeRequest.newBuilder().setKey(PROGRESS_KEY.toByteString());
    return client
        .readRange(request, EtcdClient.CURRENT_REVISION, EtcdClient.SHORT_TIMEOUT)
        .getKvsList()
        .stream()
        .map(pair -> pair.getValue().toStringUtf8())
        .findFirst();
  }

  @Override
  public boolean replaceProgress(Optional<String> expected, Optional<String> replacement) {
    Compare.Builder comparison =
        expected.isEmpty()
            ? compareProgress().setVersion(0)
            : compareProgress()
                .setTarget(Compare.Target.VALUE)
                .setValue(ByteString.copyFromUtf8(expected.get()));
    RequestOp.Builder operation =
        replacement.isEmpty()
            ? RequestOp.newBuilder()
                .setDeleteRange(DeleteRangeRequest.newBuilder().setKey(PROGRESS_KEY.toByteString()))
            : RequestOp.newBuilder()
                .setPut(
                    createPut(new Row(PROGRESS_KEY, ByteString.copyFromUtf8(replacement.get()))));
    return commitTransaction(TxnRequest.newBuilder().addCompare(comparison).addSuccess(operation));
  }

  private boolean commitTransaction(TxnRequest.Builder request) {
    return client
        .callMember(EtcdClient.LONG_TIMEOUT, stub -> stub.txn(request.build()))
        .getSucceeded();
  }

  private static Compare.Builder compareProgress() {
    return Compare.newBuilder().setKey(PROGRESS_KEY.toByteString());
  }

  private static PutRequest createPut(Row row) {
    return PutRequest.newBuilder().setKey(row.key().toByteString()).setValue(row.value()).build();
  }

  @Override
  public void close() {
    client.close();
  }
}
