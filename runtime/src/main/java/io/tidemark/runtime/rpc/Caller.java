package io.tidemark.runtime.rpc;

import io.grpc.Context;

/** The authenticated identity of the peer that made a request. */
public record Caller(String name, Role role) {
  /** The caller in a cluster without TLS, where every request is permitted. */
  static final Caller ANONYMOUS = new Caller("anonymous", Role.NODE);

  static final Context.Key<Caller> CONTEXT_KEY = Context.keyWithDefault("caller", ANONYMOUS);

  /** Returns the caller of the RPC that the current thread is handling. */
  public static Caller getCurrent() {
    return CONTEXT_KEY.get();
  }
}
