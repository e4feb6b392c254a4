package io.tidemark.runtime.rpc;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Rejects a call, before its request is parsed, unless the caller has {@code requiredRole}. */
record AuthorizationInterceptor(Role requiredRole) implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Caller caller;
    try {
      caller = identifyCaller(call).resolveOrigin(headers);
    } catch (CertificateException | SSLPeerUnverifiedException e) {
      return rejectCall(call, Status.UNAUTHENTICATED.withDescription(e.getMessage()));
    }
    if (!caller.role().includes(requiredRole)) {
      String method = call.getMethodDescriptor().getFullMethodName();
      return rejectCall(
          call,
          Status.PERMISSION_DENIED.withDescription(caller.describeRefusal(method, requiredRole)));
    }
    return Contexts.interceptCall(
        Context.current().withValue(Caller.CONTEXT_KEY, caller), call, headers, next);
  }

  private static Caller identifyCaller(ServerCall<?, ?> call)
      throws CertificateException, SSLPeerUnverifiedException {
    // A server that has credentials accepts no connection without a TLS session.
    SSLSession session = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    return session == null
        ? Caller.ANONYMOUS
        : Caller.fromCertificate((X509Certificate) session.getPeerCertificates()[0]);
  }

  private static <Q> ServerCall.Listener<Q> rejectCall(ServerCall<Q, ?> call, Status status) {
    call.close(status, new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
