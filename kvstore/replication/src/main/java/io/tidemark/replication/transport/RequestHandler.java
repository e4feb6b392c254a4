package io.tidemark.replication.transport;

import com.google.protobuf.Message;
import java.util.function.Consumer;

/** Receives the requests addressed to one replica. */
public interface RequestHandler {
  /** Called on a network thread, so it must not block. Any thread may call {@code responder}. */
  void handleRequest(Message request, Consumer<PeerResponse> responder);
}
