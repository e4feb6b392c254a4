package io.tidemark.client;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GetRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.ScanRequest;
import io.tidemark.api.proto.ScanResponse;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * The state of the store at one timestamp. Thread-safe.
 *
 * <p>A snapshot holds no resources and does not delay garbage collection: its reads fail once its
 * timestamp is older than {@code store.history_window}. A read throws {@link UnavailableException}
 * after {@code client.operation_timeout} without progress.
 */
public final class Snapshot {
  private static final int CHECKSUM_BYTES_PER_OPERATION = 8 << 20;
  private static final int MAX_CONCURRENT_GETS = 4096;

  private final ClientContext context;
  private final ReadTimestamp timestamp;
  private final AttemptPriority priority;

  /** Creates a snapshot of the current state, for which {@code currentTs} has just been issued. */
  Snapshot(ClientContext context, long currentTs, AttemptPriority priority) {
    this(
        context,
        new ReadTimestamp(context, currentTs, currentTs, /* isExplicit= */ false),
        priority);
  }

  Snapshot(ClientContext context, ReadTimestamp timestamp, AttemptPriority priority) {
    this.context = context;
    this.timestamp = timestamp;
    this.priority = priority;
  }

  /** On a standby, call this after the first read, which chooses the standby's applied time. */
  public long getTimestamp() {
    return timestamp.fixTimestamp();
  }

  /** Throws unless a transaction may write after these reads. */
  void checkWritable() {
    if (timestamp.isStandbyTime()) {
      throw new TidemarkException(
          "the transaction has read a standby, so it cannot write; run 'tidemark standby promote' first");
    }
  }

  /** Returns the value of {@code key}, or empty if the key does not exist. */
  public Optional<ByteString> get(Key key) {
    return Optional.ofNullable(getAll(List.of(key)).get(key));
  }

  /** Reads {@code keys} in parallel, and returns a new map of those that exist. */
  public Map<Key, ByteString> getAll(Collection<Key> keys) {
    keys.forEach(key -> Limits.checkKeySize(key.size()));
    return keys.isEmpty() ? new HashMap<>() : timestamp.runRead(readTs -> readValues(keys, readTs));
  }

  private Map<Key, ByteString> readValues(Collection<Key> keys, long readTs) {
    var request = KeyedRequest.createPerKey(key -> buildGet(key, readTs));
    LockHandler lockHandler = context.lockResolver().createReadHandler(readTs, priority);
    Map<Key, ByteString> values = new HashMap<>();
    for (List<Key> batch : Lists.partition(List.copyOf(keys), MAX_CONCURRENT_GETS)) {
      Deadline deadline = context.createOperationDeadline();
      for (var reply : context.dispatcher().executeRequest(request, batch, lockHandler, deadline)) {
        if (reply.result().getGet().hasValue()) {
          values.put(reply.keys().getFirst(), reply.result().getGet().getValue());
        }
      }
    }
    return values;
  }

  /** Returns the pairs in {@code ranges} in key order. The stream reads as it is consumed. */
  public Stream<KeyValue> scan(KeyRanges ranges) {

    Iterator<Iterator<KeyValue>> lazyScan =
        Iterators.transform(
            Iterators.singletonIterator(ranges),
            _ -> timestamp.runRead(readTs -> startScan(ranges, readTs)));
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(
            Iterators.concat(lazyScan), Spliterator.ORDERED | Spliterator.NONNULL),
        /* parallel= */ false);
  }

  private Iterator<KeyValue> startScan(KeyRanges ranges, long readTs) {
    var iterator = new ScanIterator(context, ranges, readTs, timestamp);
    var _ = iterator.hasNext();
    return iterator;
  }

  /** Returns the checksum of the pairs in {@code ranges}, which the nodes compute in parallel. */
  public StateChecksum computeChecksum(KeyRanges ranges) {
    return timestamp.runRead(
        readTs ->
            sumChecksums(
                new RangeReader(
                    context,
                    ranges,
                    readTs,
                    request -> buildChecksum(timestamp.describeScan(request, readTs)))));
  }

  /**
   * Returns once no transaction that committed at or before this snapshot has a lock in {@code
   * ranges}. It reads no values.
   */
  public void resolveLocks(KeyRanges ranges) {
    var _ =
        sumChecksums(
            new RangeReader(
                context,
                ranges,
                getTimestamp(),
                request ->
                    buildChecksum(
                        request
                            .setLocksOnly(true)
                            .setOpenTs(timestamp.getOpenTs(getTimestamp())))));
  }

  private static StateChecksum sumChecksums(RangeReader reader) {
    StateChecksum checksum = StateChecksum.EMPTY;
    while (!reader.isFinished()) {
      for (ScanResponse response : reader.readResponses(Integer.MAX_VALUE)) {
        checksum = checksum.plus(new StateChecksum(response.getKeyCount(), response.getHashSum()));
      }
    }
    return checksum;
  }

  private KvOperation.Builder buildGet(Key key, long readTs) {
    return priority
        .createOperation()
        .setGet(
            GetRequest.newBuilder()
                .setKey(key.toByteString())
                .setReadTs(readTs)
                .setIsCurrent(timestamp.isCurrent(readTs))
                .setOpenTs(timestamp.getOpenTs(readTs)));
  }

  private static KvOperation.Builder buildChecksum(ScanRequest.Builder request) {
    return KvOperation.newBuilder().setChecksum(request.setMaxBytes(CHECKSUM_BYTES_PER_OPERATION));
  }
}
