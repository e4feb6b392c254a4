package io.tidemark.runtime.rpc;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.tidemark.runtime.rpc.ProcessIdentity.Peer;
import java.util.Optional;

/**
 * Refuses a call that is meant for another cluster or process, and ends a call whose sender has
 * been superseded. Both fail with UNAVAILABLE, because the intended recipient may answer a retry. A
 * call that names no cluster fails with INVALID_ARGUMENT.
 */
record ServerIdentityInterceptor(ProcessIdentity identity) implements ServerInterceptor {
  private static final Status UNIDENTIFIED_CALL =
      Status.INVALID_ARGUMENT.withDescription(
          "the call lacks the header tidemark-cluster, like those of release 0.4.0 or earlier;"
              + " upgrade the program or its client library to 0.6.0 or later");

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (!headers.containsKey(IdentityHeaders.CLUSTER)
        && !PathProbe.isProbe(call.getMethodDescriptor())) {
      call.close(UNIDENTIFIED_CALL, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    Optional<String> mismatch = findMismatch(headers);
    if (mismatch.isPresent()) {
      var trailers = new Metadata();
      trailers.put(IdentityHeaders.MISDIRECTED, "true");
      call.close(Status.UNAVAILABLE.withDescription(mismatch.get()), trailers);
      return new ServerCall.Listener<>() {};
    }
    var fencedCall = new FencedCall<>(call, identity, admitCaller(headers));
    return fencedCall.checkCaller()
        ? new FencedListener<>(next.startCall(fencedCall, headers), fencedCall)
        : new ServerCall.Listener<>() {};
  }

  private Optional<String> findMismatch(Metadata headers) {
    String clusterId = headers.get(IdentityHeaders.CLUSTER);
    if (clusterId != null && !clusterId.equals(identity.getClusterId())) {
      return Optional.of(
          "the address belongs to '%s' of cluster '%s'; expected cluster '%s'"
              .formatted(identity.getName(), identity.getClusterId(), clusterId));
    }
    String recipient = headers.get(IdentityHeaders.RECIPIENT);
    if (recipient != null && !recipient.equals(identity.getName())) {
      return Optional.of(
          "the address belongs to '%s'; expected '%s'".formatted(identity.getName(), recipient));
    }
    return Optional.empty();
  }

  private Peer admitCaller(Metadata headers) {
    return Caller.getCurrent().role() == Role.NODE
        ? IdentityHeaders.admitSender(headers, identity).orElse(Peer.UNRESTRICTED)
        : Peer.UNRESTRICTED;
  }

  /**
   * Checks responses as well as requests: a request may wait in a queue while the caller's
   * successor is answered, and its acknowledgement must then not count.
   */
  private static final class FencedCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private final ProcessIdentity identity;
    private final Peer caller;
    private boolean isClosed;
    private volatile boolean isRefused;

    FencedCall(ServerCall<Q, R> call, ProcessIdentity identity, Peer caller) {
      super(call);
      this.identity = identity;
      this.caller = caller;
    }

    /** Returns whether the caller is accepted, and otherwise closes the call. */
    boolean checkCaller() {
      Optional<String> refusal = caller.findRefusal();
      if (refusal.isPresent()) {
        isRefused = true;
        close(Status.UNAVAILABLE.withDescription(refusal.get()), new Metadata());
      }
      return !isRefused;
    }

    @Override
    public synchronized void sendHeaders(Metadata headers) {
      if (checkCaller()) {
        IdentityHeaders.putSender(headers, identity);
        super.sendHeaders(headers);
      }
    }

    @Override
    public synchronized void sendMessage(R message) {
      if (checkCaller()) {
        super.sendMessage(message);
      }
    }

    @Override
    public synchronized void close(Status status, Metadata trailers) {
      if (!isClosed) {
        isClosed = true;
        super.close(status, trailers);
      }
    }

    @Override
    public boolean isCancelled() {
      return isRefused || super.isCancelled();
    }
  }

  /** Presents a refusal to the handler as a cancellation by the caller. */
  private static final class FencedListener<Q> extends SimpleForwardingServerCallListener<Q> {
    private final FencedCall<Q, ?> call;

    FencedListener(ServerCall.Listener<Q> listener, FencedCall<Q, ?> call) {
      super(listener);
      this.call = call;
    }

    @Override
    public void onMessage(Q message) {
      if (call.checkCaller()) {
        super.onMessage(message);
      }
    }

    @Override
    public void onHalfClose() {
      if (call.checkCaller()) {
        super.onHalfClose();
      }
    }

    @Override
    public void onComplete() {
      if (call.isRefused) {
        super.onCancel();
      } else {
        super.onComplete();
      }
    }
  }
}
