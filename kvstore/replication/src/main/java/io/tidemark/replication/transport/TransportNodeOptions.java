package io.tidemark.replication.transport;

import com.alipay.sofa.jraft.option.NodeOptions;
import java.util.concurrent.Executor;

/**
 * Node options that also name the replica's {@link PeerCaller}. The options are the only value that
 * SOFAJRaft passes from a node to the RPC client that its process-wide factory creates.
 */
public final class TransportNodeOptions extends NodeOptions {
  private final PeerCaller caller;
  private final Executor callbackExecutor;

  /** Responses are handled on {@code callbackExecutor}, whose threads may block. */
  public TransportNodeOptions(PeerCaller caller, Executor callbackExecutor) {
    this.caller = caller;
    this.callbackExecutor = callbackExecutor;
  }

  PeerCaller getCaller() {
    return caller;
  }

  Executor getCallbackExecutor() {
    return callbackExecutor;
  }
}
