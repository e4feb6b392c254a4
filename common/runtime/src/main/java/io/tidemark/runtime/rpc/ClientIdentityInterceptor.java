package io.tidemark.runtime.rpc;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.runtime.rpc.ProcessIdentity.Peer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Names the cluster, the recipient and the sender in each call, and fails the call with UNAVAILABLE
 * instead of delivering a response from a superseded run.
 *
 * @param recipient the name of the intended server, or null for any server of the cluster
 * @param misdirectionListener runs when the connection leads to a process other than the intended
 */
record ClientIdentityInterceptor(
    ProcessIdentity identity, @Nullable String recipient, Runnable misdirectionListener)
    implements ClientInterceptor {
  private static final Peer UNIDENTIFIED_SERVER =
      () ->
          Optional.of(
              "the server states no identity, like those of release 0.4.0 or earlier; upgrade it");

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        headers.put(IdentityHeaders.CLUSTER, identity.getClusterId());
        headers.put(IdentityHeaders.PROTOCOL, Integer.toString(ProtocolVersion.LATEST.getNumber()));
        if (recipient != null) {
          headers.put(IdentityHeaders.RECIPIENT, recipient);
        }
        IdentityHeaders.putSender(headers, identity);
        super.start(new FencedListener<>(listener, identity, misdirectionListener), headers);
      }
    };
  }

  private static final class FencedListener<R> extends SimpleForwardingClientCallListener<R> {
    private final ProcessIdentity identity;
    private final Runnable misdirectionListener;
    private Peer responder = Peer.UNRESTRICTED;
    private @Nullable Status refusal;

    FencedListener(
        ClientCall.Listener<R> listener, ProcessIdentity identity, Runnable misdirectionListener) {
      super(listener);
      this.identity = identity;
      this.misdirectionListener = misdirectionListener;
    }

    @Override
    public void onHeaders(Metadata headers) {
      responder = IdentityHeaders.admitSender(headers, identity).orElse(UNIDENTIFIED_SERVER);
      checkResponder();
      super.onHeaders(headers);
    }

    @Override
    public void onMessage(R message) {
      checkResponder();
      super.onMessage(message);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (refusal != null || trailers.containsKey(IdentityHeaders.MISDIRECTED)) {
        misdirectionListener.run();
      }
      // A handler that relays this failure must not present it as its own misdirection.
      trailers.discardAll(IdentityHeaders.MISDIRECTED);
      super.onClose(refusal == null ? status : refusal, trailers);
    }

    /**
     * gRPC cancels a call whose listener throws. Unlike {@link ClientCall#cancel}, that is safe
     * while another thread sends.
     */
    private void checkResponder() {
      String reason = responder.findRefusal().orElse(null);
      if (reason != null) {
        refusal = Status.UNAVAILABLE.withDescription(reason);
        throw refusal.asRuntimeException();
      }
    }
  }
}
