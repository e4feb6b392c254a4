package io.tidemark.etcd;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.VersionedTarget;
import io.tidemark.etcd.proto.Compare;
import io.tidemark.etcd.proto.DeleteRangeRequest;
import io.tidemark.etcd.proto.KeyValue;
import io.tidemark.etcd.proto.PutRequest;
import io.tidemark.etcd.proto.RangeRequest;
import io.tidemark.etcd.proto.RangeResponse;
import io.tidemark.etcd.proto.RequestOp;
import io.tidemark.etcd.proto.TxnRequest;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Writes rows in transactions that commit only while this restore's progress key exists. */
class EtcdTarget implements VersionedTarget {
  static final Key PROGRESS_KEY = Key.ofUtf8("/tidemark/unfinished-restore");

  /** Exists while a put without a comparison may still arrive. No restore ends meanwhile. */
  private static final Key PENDING_PUT_KEY = Key.ofUtf8("/tidemark/unfinished-restore-put");

  private static final KeyRanges PROGRESS_RANGES =
      KeyRanges.of(KeyRange.ofKey(PROGRESS_KEY), KeyRange.ofKey(PENDING_PUT_KEY));

  private static final KeyRanges RESERVED_RANGES =
      PROGRESS_RANGES.union(KeyRanges.of(KeyRange.ofKey(Marker.KEY)));

  /** The default of etcd's {@code --max-txn-ops}. */
  private static final int MAX_TRANSACTION_ROW_COUNT = 128;

  private static final long NO_LEASE = 0;
  private static final String LEASE_NOT_FOUND = "lease not found";

  private final EtcdClient client;
  private final RevocableLease creationLease;
  private final RestoredLeases leases;
  private final RevisionBump revisionBump;

  /** Identifies the progress key that this object last stored, whose value changes. */
  private volatile long progressCreateRevision = -1;

  /** The value of {@link #PENDING_PUT_KEY} for the next large row. Guarded by this. */
  private ByteString putId = createPutId();

  /** Why the target has refused a large row. Guarded by this. */
  private @Nullable InvalidInputException refusal;

  EtcdTarget(EtcdClient client) {
    this.client = client;
    creationLease = new RevocableLease(client);
    leases = new RestoredLeases(client, () -> progressCreateRevision);
    revisionBump =
        new RevisionBump(
            client,
            KeyRanges.ALL.subtract(PROGRESS_RANGES),
            this::readVersion,
            this::rewriteProgress);
  }

  @Override
  public long readVersion() {
    // The user may have no access to keys outside the restored ranges and the progress keys.
    return readKey(PROGRESS_KEY).getHeader().getRevision();
  }

  @Override
  public boolean isEmpty() {
    try {
      return revisionBump.isEmpty();
    } catch (InvalidInputException e) {
      // A user who may read only the restored ranges can still restore them.
      if (hasMessage(e, "permission denied")) {
        return false;
      }
      throw e;
    }
  }

  @Override
  public void checkReachable(long minVersion) {
    revisionBump.checkReachable(minVersion);
  }

  @Override
  public long raiseVersion(long minVersion) {
    return revisionBump.raiseRevision(minVersion);
  }

  @Override
  public String getRestartAdvice() {
    return RevisionBump.RESTART_ADVICE;
  }

  /** Creates a revision. The value stays, so a delayed copy of the request changes nothing. */
  private void rewriteProgress() {
    var put = PutRequest.newBuilder().setKey(PROGRESS_KEY.toByteString()).setIgnoreValue(true);
    commitFenced(createFencedPuts(List.of()).addSuccess(RequestOp.newBuilder().setPut(put)));
  }

  @Override
  public boolean supportsLeases() {
    return true;
  }

  @Override
  public KeyRanges getReservedRanges() {
    return RESERVED_RANGES;
  }

  @Override
  public List<Row> scanRows(KeyRange range, int maxBytes) {
    List<Row> page = client.scanRows(EtcdClient.CURRENT_REVISION, range, maxBytes);
    List<Row> rows = page.stream().filter(row -> !RESERVED_RANGES.contains(row.key())).toList();
    if (!rows.isEmpty() || page.isEmpty()) {
      return rows;
    }
    Key nextKey = page.getLast().key().getSuccessor();
    return range.contains(nextKey)
        ? scanRows(new KeyRange(nextKey, range.endKey()), maxBytes)
        : rows;
  }

  @Override
  public void writeRows(List<Row> rows) {
    Lists.partition(rows, MAX_TRANSACTION_ROW_COUNT).forEach(this::writeTransaction);
  }

  /**
   * Halves a transaction that exceeds the target's limit of bytes or of operations, or whose first
   * lease expires before its last is granted.
   */
  private void writeTransaction(List<Row> rows) {
    try {
      commitFenced(createFencedPuts(rows));
    } catch (TidemarkException e) {
      boolean isTooLarge = e instanceof EtcdClient.TooLargeException;
      boolean hasEndedLease = hasMessage(e, LEASE_NOT_FOUND);
      if (hasEndedLease) {
        leases.forgetEnded(rows);
      }
      if (rows.size() > 1
          && (isTooLarge || hasEndedLease || hasMessage(e, "too many operations"))) {
        writeTransaction(rows.subList(0, rows.size() / 2));
        writeTransaction(rows.subList(rows.size() / 2, rows.size()));
      } else if (isTooLarge) {
        writeLargeRow(rows.getFirst());
      } else {
        throw e;
      }
    }
  }

  private static boolean hasMessage(TidemarkException failure, String text) {
    return String.valueOf(failure.getMessage()).contains(text);
  }

  private void commitFenced(TxnRequest.Builder request) {
    if (!commitTransaction(request)) {
      throw new InvalidInputException(
          "another process has ended the restore: it has deleted the key '%s'"
              .formatted(PROGRESS_KEY));
    }
  }

  private TxnRequest.Builder createFencedPuts(List<Row> rows) {
    var request =
        TxnRequest.newBuilder()
            .addCompare(
                compareProgress()
                    .setTarget(Compare.Target.CREATE)
                    .setCreateRevision(progressCreateRevision));
    rows.forEach(row -> request.addSuccess(RequestOp.newBuilder().setPut(createPut(row))));
    return request;
  }

  /**
   * The largest value that the source accepted leaves no space for a comparison. Its put is sent
   * once, and {@link #PENDING_PUT_KEY} exists until it is answered.
   */
  private synchronized void writeLargeRow(Row row) {
    // A refusal makes the caller interrupt its other writes, which must not leave a put unanswered.
    if (refusal != null) {
      throw refusal;
    }
    PutRequest put = createPut(row);
    announcePut();
    try {
      client.pinMember().callMember(EtcdClient.LONG_TIMEOUT, stub -> stub.put(put));
    } catch (UnavailableException e) {
      if (hasMessage(e, LEASE_NOT_FOUND)) {
        deletePendingPut();
        leases.forgetEnded(List.of(row));
        throw e;
      }
      InvalidInputException failure = createPendingPutException();
      failure.addSuppressed(e);
      // The next put must not take the key for its own.
      putId = createPutId();
      throw failure;
    } catch (EtcdClient.TooLargeException e) {
      deletePendingPut();
      refusal =
          new InvalidInputException(
              ("the target cannot hold key '%s', whose value has %d bytes; raise its"
                      + " --max-request-bytes limit and repeat the restore (%s)")
                  .formatted(row.key(), row.value().size(), e.getMessage()),
              e);
      throw refusal;
    } catch (InvalidInputException e) {
      deletePendingPut();
      refusal = e;
      throw e;
    }
    deletePendingPut();
  }

  private void announcePut() {
    TxnRequest.Builder request =
        createFencedPuts(List.of(new Row(PENDING_PUT_KEY, putId)))
            .addCompare(comparePendingPut().setVersion(0));
    if (!commitTransaction(request)) {
      commitFenced(createFencedPuts(List.of()));
      // An attempt whose reply was lost may have created the key.
      if (readPair(PENDING_PUT_KEY).filter(pair -> pair.getValue().equals(putId)).isEmpty()) {
        throw createPendingPutException();
      }
    }
  }

  /** A delayed copy of this request must not end the next put, so that one gets a new ID. */
  private void deletePendingPut() {
    var _ =
        commitTransaction(
            TxnRequest.newBuilder()
                .addCompare(comparePendingPut().setTarget(Compare.Target.VALUE).setValue(putId))
                .addSuccess(createDelete(PENDING_PUT_KEY)));
    putId = createPutId();
  }

  private static ByteString createPutId() {
    return ByteString.copyFromUtf8(UUID.randomUUID().toString());
  }

  private static InvalidInputException createPendingPutException() {
    return new InvalidInputException(
        ("the put of a value near the target's --max-request-bytes is unanswered, and could"
                + " overwrite a write after the restore; stop every other restore, restart each"
                + " member of the target, delete the key '%s', and repeat this command")
            .formatted(PENDING_PUT_KEY));
  }

  @Override
  public Optional<String> readProgress() {
    return readPair(PROGRESS_KEY).map(pair -> pair.getValue().toStringUtf8());
  }

  private Optional<KeyValue> readPair(Key key) {
    return readKey(key).getKvsList().stream().findFirst();
  }

  private RangeResponse readKey(Key key) {
    var request = RangeRequest.newBuilder().setKey(key.toByteString());
    return client.readRange(request, EtcdClient.CURRENT_REVISION, EtcdClient.SHORT_TIMEOUT);
  }

  @Override
  public boolean replaceProgress(Optional<String> expected, Optional<String> replacement) {
    boolean isReplaced =
        (expected.isEmpty() && replacement.isPresent())
            ? createProgress(replacement.get())
            : commitProgress(expected, replacement, NO_LEASE);
    // A restore that resumes could not end either, and learns that before it writes.
    if (((!isReplaced && replacement.isEmpty()) || expected.equals(replacement))
        && readPair(PENDING_PUT_KEY).isPresent()) {
      throw createPendingPutException();
    }
    // Also after a failed comparison: a call whose reply was lost may have stored the record.
    replacement
        .flatMap(
            text ->
                readPair(PROGRESS_KEY).filter(pair -> pair.getValue().toStringUtf8().equals(text)))
        .ifPresent(pair -> progressCreateRevision = pair.getCreateRevision());
    return isReplaced;
  }

  /**
   * The key is also absent after the restore, so a delayed copy of the request could create it
   * again. The request therefore names a lease, which is revoked once the key is detached from it.
   */
  private boolean createProgress(String text) {
    Optional<String> progress = Optional.of(text);
    boolean isCreated = commitProgress(Optional.empty(), progress, creationLease.acquireId());
    boolean isStored = commitProgress(progress, progress, NO_LEASE);
    creationLease.revokeLease();
    return isCreated && isStored;
  }

  private boolean commitProgress(
      Optional<String> expected, Optional<String> replacement, long leaseId) {
    Compare.Builder comparison =
        expected.isEmpty()
            ? compareProgress().setVersion(0)
            : compareProgress()
                .setTarget(Compare.Target.VALUE)
                .setValue(ByteString.copyFromUtf8(expected.get()));
    RequestOp.Builder operation =
        replacement.isEmpty()
            ? createDelete(PROGRESS_KEY)
            : RequestOp.newBuilder()
                .setPut(
                    createPut(new Row(PROGRESS_KEY, ByteString.copyFromUtf8(replacement.get())))
                        .toBuilder()
                        .setLease(leaseId));
    var request = TxnRequest.newBuilder().addCompare(comparison).addSuccess(operation);
    if (replacement.isEmpty()) {
      request.addCompare(comparePendingPut().setVersion(0));
    }
    return commitTransaction(request);
  }

  @VisibleForTesting
  boolean commitTransaction(TxnRequest.Builder request) {
    return client
        .callMember(EtcdClient.LONG_TIMEOUT, stub -> stub.txn(request.build()))
        .getSucceeded();
  }

  private static Compare.Builder compareProgress() {
    return Compare.newBuilder().setKey(PROGRESS_KEY.toByteString());
  }

  private static Compare.Builder comparePendingPut() {
    return Compare.newBuilder().setKey(PENDING_PUT_KEY.toByteString());
  }

  private static RequestOp.Builder createDelete(Key key) {
    return RequestOp.newBuilder()
        .setDeleteRange(DeleteRangeRequest.newBuilder().setKey(key.toByteString()));
  }

  private PutRequest createPut(Row row) {
    return PutRequest.newBuilder()
        .setKey(row.key().toByteString())
        .setValue(row.value())
        .setLease(leases.acquireId(row.lease()))
        .build();
  }

  @Override
  public void close() {
    client.close();
  }
}
