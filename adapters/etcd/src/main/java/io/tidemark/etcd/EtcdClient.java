package io.tidemark.etcd;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.BlockingClientCall;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.Row;
import io.tidemark.etcd.proto.KVGrpc;
import io.tidemark.etcd.proto.KeyValue;
import io.tidemark.etcd.proto.MaintenanceGrpc;
import io.tidemark.etcd.proto.RangeRequest;
import io.tidemark.etcd.proto.RangeResponse;
import io.tidemark.etcd.proto.ResponseHeader;
import io.tidemark.etcd.proto.StatusRequest;
import io.tidemark.etcd.proto.StatusResponse;
import io.tidemark.etcd.proto.WatchGrpc;
import io.tidemark.etcd.proto.WatchRequest;
import io.tidemark.etcd.proto.WatchResponse;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends requests to one member, and moves to the next when it fails. Thread-safe. */
final class EtcdClient implements AutoCloseable {
  /** The lowest key of etcd. As the end of a range, it means that the range is unbounded. */
  static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

  static final long CURRENT_REVISION = 0;
  static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);
  static final Duration LONG_TIMEOUT = Duration.ofSeconds(10);

  /** etcd reads the whole backlog of a watch before it sends each part. */
  private static final Duration WATCH_TIMEOUT = Duration.ofMinutes(1);

  private static final int MAX_RESPONSE_BYTES = 32 << 20;
  private static final int SCAN_PAGE_BYTES = 8 << 20;

  /** etcd sends up to 1,000 revisions at once, and is slow to fragment them if they are small. */
  static final int MAX_WATCH_RESPONSE_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 8, MAX_RESPONSE_BYTES, 256 << 20);

  private static final int MAX_PAGE_ROW_COUNT = 50_000;

  /** A request or its response exceeds a size limit. */
  static final class TooLargeException extends TidemarkException {
    TooLargeException(String message) {
      super(message);
    }
  }

  /** A request has reached its deadline. */
  private static final class DeadlineException extends UnavailableException {
    DeadlineException(String message) {
      super(message);
    }
  }

  private final List<MemberChannel> members;
  private final GrowingTimeout rangeTimeout;
  private final GrowingTimeout watchTimeout;
  private final AtomicInteger memberIndex = new AtomicInteger();

  /** etcd limits a page by rows, so the limit in bytes is met through the previous page's mean. */
  private volatile long meanRowBytes = 64 << 10;

  /** Falls after a page that was too large or too slow, and doubles after each other one. */
  private volatile long maxRowCount = MAX_PAGE_ROW_COUNT;

  EtcdClient(EtcdUrl url) {
    this(url, LONG_TIMEOUT, WATCH_TIMEOUT);
  }

  @VisibleForTesting
  EtcdClient(EtcdUrl url, Duration initialRangeTimeout, Duration initialWatchTimeout) {
    this(
        url.endpoints().stream().map(endpoint -> new MemberChannel(endpoint, url)).toList(),
        new GrowingTimeout(initialRangeTimeout),
        new GrowingTimeout(initialWatchTimeout));
  }

  private EtcdClient(
      List<MemberChannel> members, GrowingTimeout rangeTimeout, GrowingTimeout watchTimeout) {
    this.members = members;
    this.rangeTimeout = rangeTimeout;
    this.watchTimeout = watchTimeout;
  }

  /** Returns a client of only the member that answered last. The caller must not close it. */
  EtcdClient pinMember() {
    return pinMember(members.get(memberIndex.get()));
  }

  /** Returns a client of each member. The caller must not close them. */
  List<EtcdClient> pinEachMember() {
    return members.stream().map(this::pinMember).toList();
  }

  private EtcdClient pinMember(MemberChannel member) {
    return new EtcdClient(List.of(member), rangeTimeout, watchTimeout);
  }

  /** Moves on from the member of {@code pinned}. Returns false if there is no other. */
  boolean avoidMember(EtcdClient pinned) {
    int index = members.indexOf(pinned.members.getFirst());
    memberIndex.compareAndSet(index, (index + 1) % members.size());
    return members.size() > 1;
  }

  /**
   * Returns the header of a linearizable read.
   *
   * @throws HistoryUnavailableException if {@code revision} has been compacted
   */
  @CanIgnoreReturnValue
  ResponseHeader readHeader(long revision) {
    var request = RangeRequest.newBuilder().setKey(ZERO_BYTE).setCountOnly(true);
    return readRange(request, revision, SHORT_TIMEOUT).getHeader();
  }

  /**
   * Throws {@link HistoryUnavailableException} if the member has compacted {@code revision}. Unlike
   * a linearizable read, it does not wait for the writes that a watch's backlog holds up.
   */
  void checkRetained(long revision) {
    var request = RangeRequest.newBuilder().setKey(ZERO_BYTE).setCountOnly(true);
    // etcd's gRPC proxy answers a repeated serializable request from its cache, also after a
    // compaction. The limit of a count has no effect, except that it makes the request unique.
    request.setLimit(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));
    var _ = readRange(request.setSerializable(true), revision, LONG_TIMEOUT);
  }

  /** Returns the applied revision, or throws unless it reaches {@code revision} in time. */
  long awaitRevision(long revision) {
    var request =
        RangeRequest.newBuilder().setKey(ZERO_BYTE).setCountOnly(true).setSerializable(true);
    long appliedRevision =
        readRange(request, CURRENT_REVISION, LONG_TIMEOUT).getHeader().getRevision();
    if (appliedRevision < revision) {
      // A linearizable read waits for the member to catch up, until its timeout.
      appliedRevision = readHeader(CURRENT_REVISION).getRevision();
    }
    if (appliedRevision < revision) {
      throw new UnavailableException(
          "etcd at %s has applied only revision %d; expected %d"
              .formatted(members.get(memberIndex.get()).getEndpoint(), appliedRevision, revision));
    }
    return appliedRevision;
  }

  boolean isCompacted(long revision) {
    try {
      checkRetained(revision);
      return false;
    } catch (HistoryUnavailableException _) {
      return true;
    }
  }

  /** Takes time in proportion to the number of keys. */
  RangeResponse countKeys(long revision) {
    return readLargeRange(
        RangeRequest.newBuilder().setKey(ZERO_BYTE).setRangeEnd(ZERO_BYTE).setCountOnly(true),
        revision);
  }

  /** For a request that cannot be made smaller. etcd visits each key of its range. */
  private RangeResponse readLargeRange(RangeRequest.Builder request, long revision) {
    Duration timeout = rangeTimeout.getTimeout();
    try {
      return readRange(request, revision, timeout);
    } catch (DeadlineException e) {
      rangeTimeout.recordExpiry(timeout);
      throw e;
    }
  }

  GrowingTimeout getWatchTimeout() {
    return watchTimeout;
  }

  StatusResponse readStatus() {
    return callMember(
        SHORT_TIMEOUT,
        stub ->
            MaintenanceGrpc.newBlockingStub(stub.getChannel())
                .withDeadlineAfter(SHORT_TIMEOUT)
                .status(StatusRequest.getDefaultInstance()));
  }

  boolean isAnswering() {
    try {
      var _ = readStatus();
      return true;
    } catch (UnavailableException _) {
      return false;
    }
  }

  /** Returns the number of the latest connection to the member that answered last. */
  long getConnectionNumber() {
    return members.get(memberIndex.get()).getConnectionNumber();
  }

  List<Row> scanRows(long revision, KeyRange range, int maxBytes) {
    return scanPairs(revision, range, maxBytes).stream()
        .map(pair -> new Row(Key.of(pair.getKey()), pair.getValue()))
        .toList();
  }

  /** Returns all pairs at {@code revision} in key order, and reads their pages on demand. */
  Iterator<KeyValue> iteratePairs(long revision) {
    return Iterators.concat(
        new AbstractIterator<Iterator<KeyValue>>() {
          private Key startKey = Key.MINIMUM;

          @Override
          protected @Nullable Iterator<KeyValue> computeNext() {
            List<KeyValue> page =
                scanPairs(revision, new KeyRange(startKey, KeyRange.ALL.endKey()), SCAN_PAGE_BYTES);
            if (page.isEmpty()) {
              return endOfData();
            }
            startKey = Key.of(page.getLast().getKey()).getSuccessor();
            return page.iterator();
          }
        });
  }

  /** Returns the first pairs of {@code range}, up to about {@code maxBytes}. */
  List<KeyValue> scanPairs(long revision, KeyRange range, int maxBytes) {
    ByteString endKey = range.endKey().toByteString();
    if (endKey.equals(ZERO_BYTE)) {
      return List.of();
    }
    var request =
        RangeRequest.newBuilder()
            .setKey(range.startKey().size() == 0 ? ZERO_BYTE : range.startKey().toByteString())
            .setRangeEnd(endKey.isEmpty() ? ZERO_BYTE : endKey)
            .setLimit(Math.clamp(maxBytes / meanRowBytes, 1, maxRowCount));
    while (true) {
      try {
        RangeResponse response =
            request.getLimit() == 1
                ? readLargeRange(request, revision)
                : readRange(request, revision, LONG_TIMEOUT);
        if (response.getKvsCount() > 0) {
          meanRowBytes = response.getSerializedSize() / response.getKvsCount();
        }
        maxRowCount = Math.min(2 * maxRowCount, MAX_PAGE_ROW_COUNT);
        return response.getKvsList();
      } catch (TooLargeException | DeadlineException e) {
        if (request.getLimit() == 1) {
          throw e;
        }
        request.setLimit(Math.ceilDiv(request.getLimit(), 16));
        maxRowCount = request.getLimit();
      }
    }
  }

  RangeResponse readRange(RangeRequest.Builder request, long revision, Duration timeout) {
    try {
      return callMember(timeout, stub -> stub.range(request.setRevision(revision).build()));
    } catch (HistoryUnavailableException _) {
      throw new HistoryUnavailableException("etcd has compacted revision " + revision);
    }
  }

  /** Tries each member once. The request must be safe to repeat. */
  <T> T callMember(Duration timeout, Function<KVGrpc.KVBlockingStub, T> call) {
    for (int attempt = 1; ; attempt++) {
      int index = memberIndex.get();
      ManagedChannel channel = members.get(index).getChannel();
      try {
        return call.apply(
            KVGrpc.newBlockingStub(channel)
                .withMaxInboundMessageSize(MAX_RESPONSE_BYTES)
                .withDeadlineAfter(timeout));
      } catch (StatusRuntimeException e) {
        TidemarkException failure = convertStatus(e.getStatus(), index);
        if (failure instanceof InvalidInputException) {
          // A certificate that etcd refuses may have been replaced.
          members.get(index).prepareReconnect();
        } else if (String.valueOf(e.getStatus().getDescription()).contains("no leader")) {
          members.get(index).leaveMember();
        }
        if (!(failure instanceof UnavailableException) || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
        members.get(index).prepareReconnect();
        memberIndex.compareAndSet(index, (index + 1) % members.size());
        if (attempt == members.size()) {
          throw failure;
        }
      }
    }
  }

  /** Opens a watch stream to the member that answered last. */
  BlockingClientCall<WatchRequest, WatchResponse> openWatch() {
    return WatchGrpc.newBlockingV2Stub(members.get(memberIndex.get()).getChannel()).watch();
  }

  private TidemarkException convertStatus(Status status, int index) {
    String description = String.valueOf(status.getDescription());
    String message =
        "etcd at %s: %s%s"
            .formatted(
                members.get(index).getEndpoint(),
                description,
                status.getCause() == null ? "" : ": " + status.getCause().getMessage());
    // etcd's clients also tell its errors apart by their text.
    if (description.contains("has been compacted")) {
      return new HistoryUnavailableException(message);
    } else if (description.matches(".*(too large|larger than max|exceeds maximum size).*")) {
      return new TooLargeException(message);
    } else if (description.contains("database space exceeded")) {
      return new InvalidInputException(message + "; raise its --quota-backend-bytes");
    }
    return switch (status.getCode()) {
      case INVALID_ARGUMENT, PERMISSION_DENIED, UNAUTHENTICATED ->
          new InvalidInputException(message);
      case DEADLINE_EXCEEDED -> new DeadlineException(message);
      default -> new UnavailableException(message);
    };
  }

  @Override
  public void close() {
    members.forEach(MemberChannel::close);
  }
}
