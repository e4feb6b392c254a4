package io.tidemark.coordinator.client;

import com.google.protobuf.Empty;
import io.grpc.Channel;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.TaskQueryGrpc;
import io.tidemark.runtime.config.AddressList;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Sends requests to whichever coordinator answers first, so that one that is down or frozen costs
 * no timeout. Thread-safe.
 */
record CoordinatorSelector(AddressList addresses, ChannelPool channels) {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

  CoordinatorSelector {
    if (addresses.getAddresses().isEmpty()) {
      throw new InvalidInputException("the cluster configuration has no coordinator_addresses");
    }
  }

  /** Sends a query to all coordinators, and returns the first result or definite error. */
  <T> T queryAny(Function<TaskQueryGrpc.TaskQueryBlockingStub, T> query) {
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    try {
      return executor
          .invokeAny(
              addresses.getAddresses().stream()
                  .<Callable<Supplier<T>>>map(address -> () -> sendQuery(address, query))
                  .toList())
          .get();
    } catch (ExecutionException e) {
      addresses.reloadAddresses();
      throw new UnavailableException(
          "no coordinator of %s is available: %s"
              .formatted(addresses.getAddresses(), RpcErrors.fromThrowable(e).getMessage()),
          e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TidemarkException("interrupted while waiting for a coordinator", e);
    } finally {
      executor.shutdownNow();
    }
  }

  /** Returns the channel of a coordinator that has just shown that it reaches the registry. */
  Channel selectCoordinator() {
    return queryAny(
        stub -> {
          stub.checkCoordinator(Empty.getDefaultInstance());
          return stub.getChannel();
        });
  }

  /** Throws only if another coordinator might do better; any other error is the answer. */
  private <T> Supplier<T> sendQuery(
      String address, Function<TaskQueryGrpc.TaskQueryBlockingStub, T> query) {
    try {
      T result =
          RpcErrors.call(
              () ->
                  query.apply(
                      TaskQueryGrpc.newBlockingStub(channels.getChannel(address))
                          .withDeadlineAfter(QUERY_TIMEOUT)));
      return () -> result;
    } catch (UnavailableException e) {
      throw e;
    } catch (TidemarkException e) {
      return () -> {
        throw e;
      };
    }
  }
}
