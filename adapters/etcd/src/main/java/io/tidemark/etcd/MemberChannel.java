package io.tidemark.etcd;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.net.HostAndPort;
import io.grpc.ConnectivityState;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.etcd.proto.ClusterGrpc;
import io.tidemark.etcd.proto.KVGrpc;
import io.tidemark.etcd.proto.Member;
import io.tidemark.etcd.proto.MemberListRequest;
import io.tidemark.etcd.proto.MemberListResponse;
import io.tidemark.etcd.proto.RangeRequest;
import io.tidemark.etcd.proto.ResponseHeader;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The channel to one member of etcd. Thread-safe. */
final class MemberChannel implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(MemberChannel.class);

  /** The interval and the timeout of pings during a call. etcd permits one every 5 s. */
  private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(10);

  private record IdentifiedConnection(long connectionNumber, MemberIdentity identity) {}

  private final HostAndPort endpoint;
  private final EtcdUrl url;
  private final ConnectionCounter connections = new ConnectionCounter();
  private volatile ManagedChannel channel;
  private volatile @Nullable IdentifiedConnection identified;

  /** Those of the TLS files with which {@link #channel} was built. Guarded by this. */
  private List<Long> modificationTimes;

  MemberChannel(HostAndPort endpoint, EtcdUrl url) {
    this.endpoint = endpoint;
    this.url = url;
    modificationTimes = url.readModificationTimes();
    channel = buildChannel();
  }

  HostAndPort getEndpoint() {
    return endpoint;
  }

  ManagedChannel getChannel() {
    return channel;
  }

  long getConnectionNumber() {
    return connections.getConnectionNumber();
  }

  /** Sends one request, and converts its error with {@link EtcdErrors}. */
  <T> T sendRequest(Duration timeout, Function<KVGrpc.KVBlockingStub, T> call) {
    try {
      return call.apply(
          KVGrpc.newBlockingStub(channel)
              .withMaxInboundMessageSize(EtcdClient.MAX_RESPONSE_BYTES)
              .withDeadlineAfter(timeout));
    } catch (StatusRuntimeException e) {
      TidemarkException failure = EtcdErrors.convertStatus(e.getStatus(), endpoint);
      if (String.valueOf(e.getStatus().getDescription()).contains("no leader")) {
        leaveMember();
      }
      // A certificate that etcd refuses may have been replaced.
      if (failure instanceof UnavailableException || failure instanceof InvalidInputException) {
        prepareReconnect();
      }
      throw failure;
    }
  }

  /** Returns the identity of the process that answered last. Reads it once for each connection. */
  MemberIdentity getIdentity() {
    IdentifiedConnection known = identified;
    return known != null
            && known.connectionNumber() == getConnectionNumber()
            && channel.getState(/* requestConnection= */ false) == ConnectivityState.READY
        ? known.identity()
        : readIdentity();
  }

  MemberIdentity readIdentity() {
    // The member list of a gRPC proxy has no header. The user of a source and of a target may read
    // this key.
    RangeRequest request =
        RangeRequest.newBuilder()
            .setKey(EtcdTarget.PROGRESS_KEY.toByteString())
            .setCountOnly(true)
            .setSerializable(true)
            .build();
    ResponseHeader header =
        sendRequest(EtcdClient.SHORT_TIMEOUT, stub -> stub.range(request)).getHeader();
    long connectionNumber = getConnectionNumber();
    List<Member> members = listMembers();
    if (getConnectionNumber() != connectionNumber) {
      throw new UnavailableException(
          "the connection to etcd at %s changed during its identification".formatted(endpoint));
    }
    var identity =
        new MemberIdentity(
            endpoint,
            header.getClusterId(),
            header.getMemberId(),
            members.stream().map(Member::getId).collect(toUnmodifiableSet()),
            selectNamedMembers(members, header.getMemberId(), url.endpoints()));
    identified = new IdentifiedConnection(connectionNumber, identity);
    return identity;
  }

  /**
   * Returns at most one member for each endpoint, because several can advertise one address. It
   * prefers the member that has answered, which counts in any case.
   */
  static Set<Long> selectNamedMembers(
      List<Member> members, long answeringId, List<HostAndPort> endpoints) {
    return endpoints.stream()
        .flatMap(
            endpoint ->
                members.stream()
                    .filter(
                        member ->
                            member.getClientUrlsList().stream()
                                .anyMatch(clientUrl -> clientUrl.endsWith("://" + endpoint)))
                    .map(Member::getId)
                    .min(Comparator.comparing(id -> id != answeringId))
                    .stream())
        .collect(toUnmodifiableSet());
  }

  private List<Member> listMembers() {
    try {
      MemberListResponse response =
          sendRequest(
              EtcdClient.SHORT_TIMEOUT,
              stub ->
                  ClusterGrpc.newBlockingStub(stub.getChannel())
                      .withDeadlineAfter(EtcdClient.SHORT_TIMEOUT)
                      .memberList(MemberListRequest.getDefaultInstance()));
      return response.getMembersList();
    } catch (InvalidInputException e) {
      throw new InvalidInputException(
          "cannot list the members: %s; etcd 3.5.28 permits that only to the root role, so grant that role or install the latest patch release of etcd"
              .formatted(e.getMessage()),
          e);
    }
  }

  /** Makes the call after a failed one connect without a delay, and with the current TLS files. */
  private synchronized void prepareReconnect() {
    channel.resetConnectBackoff();
    List<Long> currentTimes = url.readModificationTimes();
    if (currentTimes.equals(modificationTimes) || channel.isShutdown()) {
      return;
    }
    ManagedChannel previous = channel;
    try {
      channel = buildChannel();
    } catch (RuntimeException e) {
      // A renewal may be in progress. The previous files can still reach this member or another.
      logger.warn("Cannot use the changed TLS files for etcd: {}", e.getMessage());
      return;
    }
    modificationTimes = currentTimes;
    previous.shutdownNow();
  }

  /** A URL's only endpoint may be a load balancer, whose next connection reaches another member. */
  void leaveMember() {
    if (url.endpoints().size() == 1) {
      channel.enterIdle();
    }
  }

  @Override
  public synchronized void close() {
    channel.shutdownNow();
  }

  private ManagedChannel buildChannel() {
    // A member that has no leader then refuses calls and cancels watches, instead of stalling.
    var headers = new Metadata();
    headers.put(Metadata.Key.of("hasleader", Metadata.ASCII_STRING_MARSHALLER), "true");
    return Grpc.newChannelBuilderForAddress(
            endpoint.getHost(), endpoint.getPort(), url.loadCredentials())
        .maxInboundMessageSize(EtcdClient.MAX_WATCH_RESPONSE_BYTES)
        .keepAliveTime(KEEPALIVE_INTERVAL.toSeconds(), TimeUnit.SECONDS)
        .keepAliveTimeout(KEEPALIVE_INTERVAL.toSeconds(), TimeUnit.SECONDS)
        .intercept(MetadataUtils.newAttachHeadersInterceptor(headers), connections)
        .build();
  }
}
