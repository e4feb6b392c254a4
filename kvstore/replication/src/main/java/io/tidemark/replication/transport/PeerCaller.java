package io.tidemark.replication.transport;

import com.google.protobuf.Message;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Sends the requests of one replica to other members of its group. */
public interface PeerCaller {
  /** Sends {@code request} without blocking. Requests to one node are delivered in order. */
  CompletableFuture<Message> callPeer(String node, Message request, Duration timeout);
}
