package io.tidemark.etcd;

import static java.util.Objects.requireNonNull;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.grpc.stub.BlockingClientCall;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Lease;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.Row;
import io.tidemark.etcd.EtcdErrors.DeadlineException;
import io.tidemark.etcd.proto.KVGrpc;
import io.tidemark.etcd.proto.KeyValue;
import io.tidemark.etcd.proto.RangeRequest;
import io.tidemark.etcd.proto.RangeResponse;
import io.tidemark.etcd.proto.ResponseHeader;
import io.tidemark.etcd.proto.WatchGrpc;
import io.tidemark.etcd.proto.WatchRequest;
import io.tidemark.etcd.proto.WatchResponse;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to one member, and moves to the next when it fails. All results come from one
 * cluster: the expected one, or else the first that is selected. Thread-safe.
 */
final class EtcdClient implements AutoCloseable {
  /** The lowest key of etcd. As the end of a range, it means that the range is unbounded. */
  static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

  static final long CURRENT_REVISION = 0;
  static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);
  static final Duration LONG_TIMEOUT = Duration.ofSeconds(10);

  /** etcd reads the whole backlog of a watch before it sends each part. */
  private static final Duration WATCH_TIMEOUT = Duration.ofMinutes(1);

  static final int MAX_RESPONSE_BYTES = 32 << 20;
  private static final int SCAN_PAGE_BYTES = 8 << 20;

  /** etcd sends up to 1,000 revisions at once, and is slow to fragment them if they are small. */
  static final int MAX_WATCH_RESPONSE_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 8, MAX_RESPONSE_BYTES, 256 << 20);

  /** A request or its response exceeds a size limit. */
  static final class TooLargeException extends TidemarkException {
    TooLargeException(String message) {
      super(message);
    }
  }

  /** What the clients of one URL share. */
  private record SharedState(
      EndpointSelector selector,
      RangePager pager,
      GrowingTimeout rangeTimeout,
      GrowingTimeout watchTimeout) {}

  private final List<MemberChannel> members;
  private final AtomicInteger memberIndex;
  private final SharedState shared;

  /** Once present, it never changes. */
  private final AtomicReference<OptionalLong> clusterId;

  EtcdClient(EtcdUrl url) {
    this(url, /* acceptsProxy= */ true, LONG_TIMEOUT, WATCH_TIMEOUT);
  }

  /** Returns a client each of whose connections reaches one process of etcd. */
  static EtcdClient createWithoutProxy(EtcdUrl url) {
    return new EtcdClient(url, /* acceptsProxy= */ false, LONG_TIMEOUT, WATCH_TIMEOUT);
  }

  @VisibleForTesting
  EtcdClient(
      EtcdUrl url,
      boolean acceptsProxy,
      Duration initialRangeTimeout,
      Duration initialWatchTimeout) {
    members = url.endpoints().stream().map(endpoint -> new MemberChannel(endpoint, url)).toList();
    memberIndex = new AtomicInteger();
    shared =
        new SharedState(
            new EndpointSelector(members, acceptsProxy),
            new RangePager(),
            new GrowingTimeout(initialRangeTimeout),
            new GrowingTimeout(initialWatchTimeout));
    clusterId = new AtomicReference<>(OptionalLong.empty());
  }

  private EtcdClient(
      List<MemberChannel> members,
      AtomicInteger memberIndex,
      SharedState shared,
      AtomicReference<OptionalLong> clusterId) {
    this.members = members;
    this.memberIndex = memberIndex;
    this.shared = shared;
    this.clusterId = clusterId;
  }

  /**
   * Returns a client of the cluster {@code expectedId}, which skips the endpoints of any other. If
   * that is empty, the client refuses a URL with several clusters. The caller must not close it.
   */
  EtcdClient expectCluster(OptionalLong expectedId) {
    return new EtcdClient(members, memberIndex, shared, new AtomicReference<>(expectedId));
  }

  /** Queries every endpoint, and describes those that do not belong to this client's cluster. */
  List<String> describeStrays() {
    try {
      return shared.selector().selectCluster(requireNonNull(clusterId.get())).describeStrays();
    } catch (SelectedCluster.NoClusterException e) {
      // This process may continue with its earlier selection, but the next one would stall.
      return List.of(String.valueOf(e.getMessage()));
    }
  }

  /** Returns a client of only the member that answered last. The caller must not close it. */
  EtcdClient pinMember() {
    return new EtcdClient(
        List.of(members.get(memberIndex.get())), new AtomicInteger(), shared, clusterId);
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
    Duration timeout = shared.rangeTimeout().getTimeout();
    try {
      return readRange(request, revision, timeout);
    } catch (DeadlineException e) {
      shared.rangeTimeout().recordExpiry(timeout);
      throw e;
    }
  }

  GrowingTimeout getWatchTimeout() {
    return shared.watchTimeout();
  }

  /** Returns the number of the latest connection to the member that answered last. */
  long getConnectionNumber() {
    return members.get(memberIndex.get()).getConnectionNumber();
  }

  /**
   * Throws {@link UnavailableException} unless every response since {@link #getConnectionNumber}
   * returned {@code connectionNumber} has come from one process, and so from one history.
   */
  void checkConnection(long connectionNumber) {
    if (getConnectionNumber() != connectionNumber) {
      throw new UnavailableException(
          "the connection to etcd changed during a read from %s"
              .formatted(members.get(memberIndex.get()).getEndpoint()));
    }
  }

  List<Row> scanRows(long revision, KeyRange range, int maxBytes) {
    return scanPairs(revision, range, maxBytes).stream()
        .map(pair -> new Row(Key.of(pair.getKey()), pair.getValue(), Lease.ofId(pair.getLease())))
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
    return shared
        .pager()
        .readPage(
            range,
            maxBytes,
            request ->
                request.getLimit() == 1
                    ? readLargeRange(request, revision)
                    : readRange(request, revision, LONG_TIMEOUT));
  }

  RangeResponse readRange(RangeRequest.Builder request, long revision, Duration timeout) {
    try {
      return callMember(timeout, stub -> stub.range(request.setRevision(revision).build()));
    } catch (HistoryUnavailableException _) {
      throw HistoryUnavailableException.ofDiscardedLog("etcd has compacted revision " + revision);
    }
  }

  /** Tries each member once. The request must be safe to repeat. */
  <T extends Message> T callMember(Duration timeout, Function<KVGrpc.KVBlockingStub, T> call) {
    for (int attempt = 1; ; attempt++) {
      int index = memberIndex.get();
      try {
        return callIdentifiedMember(members.get(index), timeout, call);
      } catch (UnavailableException e) {
        if (Thread.currentThread().isInterrupted()) {
          throw e;
        }
        memberIndex.compareAndSet(index, (index + 1) % members.size());
        if (attempt == members.size() || e instanceof SelectedCluster.NoClusterException) {
          throw e;
        }
      }
    }
  }

  /** Checks the member again after the call, which may have opened a new connection. */
  private <T extends Message> T callIdentifiedMember(
      MemberChannel member, Duration timeout, Function<KVGrpc.KVBlockingStub, T> call) {
    identifyMember(member);
    T response;
    try {
      response = member.sendRequest(timeout, call);
    } catch (HistoryUnavailableException e) {
      identifyMember(member);
      throw e;
    }
    FieldDescriptor field = response.getDescriptorForType().findFieldByName("header");
    if (field != null && response.getField(field) instanceof ResponseHeader header) {
      checkHeader(member, header);
    }
    return response;
  }

  /** Throws unless {@code header} comes from the member that answered last. */
  void checkHeader(ResponseHeader header) {
    checkHeader(members.get(memberIndex.get()), header);
  }

  private void checkHeader(MemberChannel member, ResponseHeader header) {
    MemberIdentity identity = identifyMember(member);
    if (header.getClusterId() != identity.clusterId()
        || (header.getMemberId() != identity.memberId() && !shared.selector().acceptsProxy())) {
      throw new UnavailableException(
          "etcd at %s has answered as member %x of cluster ID %x, and as member %x of cluster ID %x; if it is a gRPC load balancer, name the members in the URL"
              .formatted(
                  identity.endpoint(),
                  identity.memberId(),
                  identity.clusterId(),
                  header.getMemberId(),
                  header.getClusterId()));
    }
  }

  /** Throws unless {@code member} belongs to this client's cluster. */
  @CanIgnoreReturnValue
  private MemberIdentity identifyMember(MemberChannel member) {
    MemberIdentity identity = member.getIdentity();
    OptionalLong expectedId = requireNonNull(clusterId.get());
    try {
      shared.selector().checkMember(identity, expectedId);
    } catch (UnavailableException e) {
      member.leaveMember();
      throw e;
    }
    if (expectedId.isEmpty()) {
      clusterId.compareAndSet(expectedId, OptionalLong.of(identity.clusterId()));
      return identifyMember(member);
    }
    return identity;
  }

  /** Opens a watch stream to the member that answered last. */
  BlockingClientCall<WatchRequest, WatchResponse> openWatch() {
    return WatchGrpc.newBlockingV2Stub(members.get(memberIndex.get()).getChannel()).watch();
  }

  @Override
  public void close() {
    members.forEach(MemberChannel::close);
  }
}
