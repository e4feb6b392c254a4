package io.tidemark.replication.transport;

import static com.google.common.util.concurrent.MoreExecutors.newSequentialExecutor;
import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Adapts a {@link PeerCaller} to SOFAJRaft. The host part of an endpoint is a node name.
 *
 * <p>Every peer is reported as connected. Otherwise SOFAJRaft would ping it synchronously while
 * holding the node's lock, and one unreachable member would delay each election by a timeout.
 */
final class TransportRpcClient implements RpcClient {
  /** Keeps each peer's responses in order: a replicator restarts if too many overtake one. */
  private final Map<Endpoint, Executor> callbackExecutors = new ConcurrentHashMap<>();

  private volatile @Nullable TransportNodeOptions options;

  @Override
  public boolean init(RpcOptions rpcOptions) {
    options = (TransportNodeOptions) rpcOptions;
    return true;
  }

  @Override
  public void invokeAsync(
      Endpoint endpoint,
      Object request,
      InvokeContext context,
      InvokeCallback callback,
      long timeoutMillis)
      throws RemotingException {
    TransportNodeOptions nodeOptions = requireNonNull(options, "the client is not initialized");
    Executor callbackExecutor =
        callbackExecutors.computeIfAbsent(
            endpoint, _ -> newSequentialExecutor(nodeOptions.getCallbackExecutor()));
    try {
      nodeOptions
          .getCaller()
          .callPeer(endpoint.getIp(), (Message) request, Duration.ofMillis(timeoutMillis))
          .whenCompleteAsync(callback::complete, callbackExecutor);
    } catch (RuntimeException e) {
      // An unchecked exception would leave the calling replicator locked.
      throw new RemotingException(e);
    }
  }

  @Override
  public Object invokeSync(
      Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis)
      throws RemotingException {
    throw new RemotingException("the Raft transport is asynchronous");
  }

  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return true;
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return true;
  }

  // The streams belong to the host and outlive any one replica, so the rest has nothing to do.

  @Override
  public void closeConnection(Endpoint endpoint) {}

  @Override
  public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

  @Override
  public void shutdown() {}
}
