package io.tidemark.client;

import io.grpc.Deadline;
import io.tidemark.client.routing.PlacementClient;
import io.tidemark.client.routing.RouteCache;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.config.ClientConfig;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;

/** The components that the transactions and snapshots of one client share. */
record ClientContext(
    ClientConfig config,
    TimestampClient timestamps,
    RouteCache routes,
    TransactionLimit transactionLimit,
    KvDispatcher dispatcher,
    LockResolver lockResolver,
    ReservationClient reservations,
    ContendedKeys contendedKeys,
    LockMemoryQueue lockMemory,
    BackgroundTasks background)
    implements AutoCloseable {

  static ClientContext open(ClusterConfig cluster, ChannelPool channels) {
    ClientConfig config = cluster.client();
    // Separate, so that a route lookup that times out does not divert timestamp requests.
    var timestamps = new TimestampClient(new PlacementClient(cluster, channels), config);
    var routes = new RouteCache(new PlacementClient(cluster, channels));
    var transactionLimit = new TransactionLimit();
    var dispatcher = new KvDispatcher(routes, channels, config, transactionLimit);
    var background = new BackgroundTasks(config.lockTtl());
    return new ClientContext(
        config,
        timestamps,
        routes,
        transactionLimit,
        dispatcher,
        new LockResolver(dispatcher, timestamps, routes),
        new ReservationClient(dispatcher),
        new ContendedKeys(),
        new LockMemoryQueue(dispatcher, routes, background, config),
        background);
  }

  Deadline createOperationDeadline() {
    return Deadlines.createDeadline(config.operationTimeout());
  }

  @Override
  public void close() {
    background.close();
    dispatcher.close();
    timestamps.close();
    routes.close();
  }
}
