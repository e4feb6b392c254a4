package io.tidemark.client.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GetTimestampsRequest;
import io.tidemark.api.proto.PlacementGrpc;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Calls the elected placement server, which it finds by trying each address. Thread-safe. */
public final class PlacementClient {
  /** Long enough for the complete heartbeats that a new leader receives from all nodes at once. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(3);

  /** While a call is pending, the other servers are asked this often whether they lead. */
  private static final Duration SEARCH_INTERVAL = Duration.ofMillis(200);

  private final PlacementAddresses addresses;
  private final ChannelPool channels;
  private final @Nullable String sourceUrl;
  private final Map<String, String> lastFailureByAddress = new ConcurrentSkipListMap<>();

  public PlacementClient(ClusterConfig config, ChannelPool channels) {
    this.addresses = new PlacementAddresses(config);
    this.channels = channels;
    this.sourceUrl = config.source();
  }

  /** Returns the message for a timeout, with the latest error of each server. */
  public String describeFailure() {
    return addresses.getAddresses().stream()
        .map(address -> address + ": " + lastFailureByAddress.getOrDefault(address, "no response"))
        .collect(Collectors.joining("; ", "no placement server answers (", ")"));
  }

  /** Opens a stream to the server that answered last. Never blocks. */
  public TimestampStream openTimestampStream() {
    String address = addresses.getPresumedLeader();
    return new TimestampStream(channels.getChannel(address), channels.getEventLoop(address));
  }

  /** Runs the idempotent {@code rpc}, and retries transient failures until {@code deadline}. */
  public <T> T callLeader(Deadline deadline, Function<PlacementGrpc.PlacementBlockingStub, T> rpc) {
    if (addresses.getAddresses().isEmpty()) {
      throw new InvalidInputException(
          sourceUrl == null
              ? "placement_addresses is empty"
              : "this cluster only backs up %s and has no store of its own; use that store's client, or 'tidemark export' to read the backup"
                  .formatted(sourceUrl));
    }
    var backoff = RetryPolicy.ROUTING.startLoop(deadline);
    for (int attempt = 1; ; attempt++) {
      String address = addresses.getPresumedLeader();
      try {
        return callServer(address, deadline, rpc);
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() == Status.Code.RESOURCE_EXHAUSTED) {
          backoff.awaitRetry("placement server " + address + " is overloaded");
          continue;
        }
        TidemarkException failure = RpcErrors.fromThrowable(e);
        if (!(failure instanceof UnavailableException)) {
          throw failure;
        }
        lastFailureByAddress.put(address, String.valueOf(failure.getMessage()));
        addresses.recordFailure(address, e);
        if (attempt % addresses.getAddresses().size() == 0 || deadline.isExpired()) {
          backoff.awaitRetry(describeFailure());
        }
      }
    }
  }

  /**
   * Cancels the call as soon as another server leads. A paused or powerless server then costs no
   * timeout, and a slow leader is not given up.
   */
  private <T> T callServer(
      String address, Deadline deadline, Function<PlacementGrpc.PlacementBlockingStub, T> rpc) {
    var stub =
        PlacementGrpc.newBlockingStub(channels.getChannel(address))
            .withDeadline(deadline.minimum(Deadlines.createDeadline(ATTEMPT_TIMEOUT)));
    // The caller may be an application's gRPC handler. Its cancellation must not fail the call,
    // which would be retried while the transaction holds its locks.
    Context.CancellableContext call = Context.ROOT.withCancellation();
    long intervalNanos = SEARCH_INTERVAL.toNanos();
    Future<?> search =
        ForkJoinPool.commonPool()
            .scheduleWithFixedDelay(
                () -> searchLeader(address, call), intervalNanos, intervalNanos, NANOSECONDS);
    Context previous = call.attach();
    try {
      return rpc.apply(stub);
    } finally {
      search.cancel(/* mayInterruptIfRunning= */ false);
      call.detachAndCancel(previous, null);
    }
  }

  /** Only the leader issues a timestamp. Never blocks. */
  private void searchLeader(String calledAddress, Context.CancellableContext call) {
    var request = GetTimestampsRequest.newBuilder().setCount(1).build();
    for (String address : addresses.getAddresses()) {
      if (!address.equals(calledAddress)) {
        var stub =
            PlacementGrpc.newFutureStub(channels.getChannel(address))
                .withDeadlineAfter(ATTEMPT_TIMEOUT);
        var _ =
            Futures.transform(
                stub.getTimestamps(request),
                _ -> {
                  addresses.recordLeader(address);
                  return call.cancel(
                      Status.UNAVAILABLE
                          .withDescription("no response, and %s leads".formatted(address))
                          .asRuntimeException());
                },
                MoreExecutors.directExecutor());
      }
    }
  }
}
