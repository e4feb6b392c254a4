package io.tidemark.runtime.rpc;

import com.google.common.primitives.Longs;
import io.grpc.Metadata;
import io.tidemark.runtime.rpc.ProcessIdentity.Peer;
import java.util.Optional;

/** The gRPC headers with which the two ends of a call identify themselves. */
final class IdentityHeaders {
  /** In a request: the cluster that it is meant for. */
  static final Metadata.Key<String> CLUSTER = createKey("tidemark-cluster");

  /**
   * In a request: the caller's newest protocol version, by which a later release can refuse it. A
   * request without it is of version 3 or earlier.
   */
  static final Metadata.Key<String> PROTOCOL = createKey("tidemark-protocol");

  /** In a request: the server that it is meant for. Absent if any server of a role will do. */
  static final Metadata.Key<String> RECIPIENT = createKey("tidemark-recipient");

  /** In the trailers of a refusal: the address leads to another process than the one intended. */
  static final Metadata.Key<String> MISDIRECTED = createKey("tidemark-misdirected");

  /** In a request or response from a server: its name and run. */
  private static final Metadata.Key<String> SENDER = createKey("tidemark-sender");

  private static final Metadata.Key<String> SENDER_RUN = createKey("tidemark-sender-run");

  private IdentityHeaders() {}

  static void putSender(Metadata headers, ProcessIdentity identity) {
    String name = identity.getName();
    if (name != null) {
      headers.put(SENDER, name);
      headers.put(SENDER_RUN, Long.toString(identity.getRun()));
    }
  }

  /** Admits the server that sent {@code headers} to {@code identity}, if they name one. */
  static Optional<Peer> admitSender(Metadata headers, ProcessIdentity identity) {
    return Optional.ofNullable(headers.get(SENDER))
        .map(name -> identity.admitServer(name, parseSenderRun(headers)));
  }

  private static long parseSenderRun(Metadata headers) {
    return Optional.ofNullable(headers.get(SENDER_RUN))
        .map(Longs::tryParse)
        .orElse(ProcessIdentity.UNREGISTERED_RUN);
  }

  private static Metadata.Key<String> createKey(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }
}
