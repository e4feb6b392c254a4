package io.tidemark.replication;

import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.google.protobuf.Message;
import java.util.function.Consumer;

/** Passes the response of a SOFAJRaft request handler to a consumer. */
final class ResponseClosure extends RpcRequestClosure {
  private final Consumer<Message> consumer;

  ResponseClosure(Consumer<Message> consumer) {
    super(/* rpcCtx= */ null);
    this.consumer = consumer;
  }

  @Override
  public void sendResponse(Message response) {
    consumer.accept(response);
  }
}
