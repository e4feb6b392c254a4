package io.tidemark.replication.transport;

import com.alipay.sofa.jraft.option.NodeOptions;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;

/**
 * Node options that also name the replica's {@link PeerCaller}. The options are the only value that
 * SOFAJRaft passes from a node to the RPC client that its process-wide factory creates.
 */
public final class TransportNodeOptions extends NodeOptions {
  private final PeerCaller caller;
  private final Executor callbackExecutor;
  private final IntSupplier catchUpMargin;

  /**
   * Responses are handled on {@code callbackExecutor}, whose threads may block. SOFAJRaft reads
   * {@code catchUpMargin} once per election timeout while it waits for an added voter.
   */
  public TransportNodeOptions(
      PeerCaller caller, Executor callbackExecutor, IntSupplier catchUpMargin) {
    this.catchUpMargin = catchUpMargin;
    this.caller = caller;
    this.callbackExecutor = callbackExecutor;
  }

  @Override
  public int getCatchupMargin() {
    return catchUpMargin.getAsInt();
  }

  PeerCaller getCaller() {
    return caller;
  }

  Executor getCallbackExecutor() {
    return callbackExecutor;
  }
}
