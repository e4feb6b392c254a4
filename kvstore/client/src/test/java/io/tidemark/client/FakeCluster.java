package io.tidemark.client;

import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GetTimestampsRequest;
import io.tidemark.api.proto.GetTimestampsResponse;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvGrpc;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvRequestBatch;
import io.tidemark.api.proto.KvResponseBatch;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.ListGroupRoutesRequest;
import io.tidemark.api.proto.ListGroupRoutesResponse;
import io.tidemark.api.proto.ListRoutesRequest;
import io.tidemark.api.proto.ListRoutesResponse;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.proto.PlacementGrpc;
import io.tidemark.api.proto.RangeRoute;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ProcessIdentity;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.RpcErrors;
import io.tidemark.runtime.rpc.RpcServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * A placement server and two nodes on real sockets, whose answers a test scripts. Group 1 holds the
 * keys below "m" and group 2 the rest; placement reports "first" as the leader of both.
 */
final class FakeCluster implements AutoCloseable {
  /** Answers one operation; null loses the response. */
  interface Handler {
    KvResult handleOperation(String node, KvOperation operation);
  }

  volatile Handler handler = (_, operation) -> createSuccess(operation);
  volatile List<RangeRoute> routes = List.of(createRoute("", "m", 1), createRoute("m", "", 2));
  volatile boolean isPlacementAvailable = true;
  volatile Runnable beforeListRoutes = () -> {};

  private final List<KvOperation> operations = new CopyOnWriteArrayList<>();
  private final List<RpcServer> servers = new ArrayList<>();
  private final List<NodeAddress> nodes = new ArrayList<>();
  private final AtomicLong nextTs = new AtomicLong(Timestamps.fromMillis(1000));
  private final ClusterConfig config;

  FakeCluster() {
    for (String name : List.of("first", "second")) {
      String address = startServer(name, new KvService(name));
      nodes.add(NodeAddress.newBuilder().setName(name).setAddress(address).build());
    }
    // A node answers placement calls as a standby does, so every client has to fail over.
    List<String> placementAddresses =
        List.of(nodes.getFirst().getAddress(), startServer("placement", new PlacementService()));
    config = ClusterConfig.create("test", List.of(), placementAddresses, List.of());
  }

  ClusterConfig getConfig() {
    return config;
  }

  TidemarkClient connectClient(Map<String, String> overrides) {
    return TidemarkClient.connect(config.withOverrides(overrides));
  }

  void advanceClock(Duration step) {
    nextTs.updateAndGet(timestamp -> Timestamps.plus(timestamp, step));
  }

  List<KvOperation> listOperations(Predicate<KvOperation> filter) {
    return operations.stream().filter(filter).toList();
  }

  /** Answers the first operations that match {@code filter} with {@code results}, in order. */
  void scriptResults(Predicate<KvOperation> filter, KvResult... results) {
    Handler fallback = handler;
    var nextIndex = new AtomicInteger();
    handler =
        (node, operation) -> {
          int index = filter.test(operation) ? nextIndex.getAndIncrement() : results.length;
          return index < results.length
              ? results[index]
              : fallback.handleOperation(node, operation);
        };
  }

  static KvResult createSuccess(KvOperation operation) {
    return switch (operation.getRequestCase()) {
      case PREWRITE, HEARTBEAT, CHECK_TRANSACTION ->
          createStatus(TransactionStatus.State.PENDING, 0);
      case COMMIT ->
          createStatus(TransactionStatus.State.COMMITTED, operation.getCommit().getCommitTs());
      default -> KvResult.getDefaultInstance();
    };
  }

  static KvResult createStatus(TransactionStatus.State state, long commitTs) {
    return KvResult.newBuilder()
        .setStatus(TransactionStatus.newBuilder().setState(state).setCommitTs(commitTs))
        .build();
  }

  static KvResult createError(KvError.Code code, UnaryOperator<KvError.Builder> customizer) {
    return KvResult.newBuilder()
        .setError(customizer.apply(KvError.newBuilder().setCode(code)))
        .build();
  }

  static RangeRoute createRoute(String startKey, String endKey, int group) {
    return RangeRoute.newBuilder()
        .setRange(KeyRange.ofUtf8(startKey, endKey).toMessage())
        .setGroup(group)
        .build();
  }

  @Override
  public void close() {
    servers.forEach(RpcServer::close);
  }

  private String startServer(String name, BindableService service) {
    RpcServer server = RpcServer.start("127.0.0.1:0", ProcessIdentity.ofServer("test", name));
    servers.add(server);
    server.addService(service, Role.CLIENT);
    return "127.0.0.1:" + server.getPort();
  }

  private final class PlacementService extends PlacementGrpc.PlacementImplBase {
    @Override
    public void getTimestamps(
        GetTimestampsRequest request, StreamObserver<GetTimestampsResponse> observer) {
      RpcErrors.sendResponse(
          observer,
          () -> {
            if (!isPlacementAvailable) {
              throw new UnavailableException("not elected");
            }
            long firstTs = nextTs.getAndAdd(request.getCount());
            return GetTimestampsResponse.newBuilder().setFirstTs(firstTs).build();
          });
    }

    @Override
    public void listGroupRoutes(
        ListGroupRoutesRequest request, StreamObserver<ListGroupRoutesResponse> observer) {
      RpcErrors.sendResponse(observer, ListGroupRoutesResponse::getDefaultInstance);
    }

    @Override
    public void listRoutes(ListRoutesRequest request, StreamObserver<ListRoutesResponse> observer) {
      var response = ListRoutesResponse.newBuilder();
      KeyRange range = KeyRange.fromMessage(request.getRange());
      for (RangeRoute route : routes) {
        KeyRange routeRange = KeyRange.fromMessage(route.getRange());
        if (range.overlaps(routeRange) && response.getRoutesCount() < request.getLimit()) {
          response.addRoutes(route);
        } else if (request.getKeysList().stream().map(Key::of).anyMatch(routeRange::contains)) {
          response.addKeyRoutes(route);
        } else {
          continue;
        }
        response.addGroups(
            GroupRoute.newBuilder()
                .setGroup(route.getGroup())
                .setLeader(nodes.getFirst())
                .addAllReplicas(nodes));
      }
      RpcErrors.sendResponse(
          observer,
          () -> {
            beforeListRoutes.run();
            return response.build();
          });
    }
  }

  private final class KvService extends KvGrpc.KvImplBase {
    private final String node;

    KvService(String node) {
      this.node = node;
    }

    @Override
    public StreamObserver<KvRequestBatch> execute(StreamObserver<KvResponseBatch> responses) {
      return new StreamObserver<>() {
        @Override
        public void onNext(KvRequestBatch batch) {
          var response = KvResponseBatch.newBuilder();
          for (KvOperation operation : batch.getOperationsList()) {
            operations.add(operation);
            KvResult result = handler.handleOperation(node, operation);
            if (result != null) {
              response.addResults(0, result.toBuilder().setId(operation.getId()));
            }
          }
          responses.onNext(response.build());
        }

        @Override
        public void onError(Throwable cause) {}

        @Override
        public void onCompleted() {
          responses.onCompleted();
        }
      };
    }
  }
}
