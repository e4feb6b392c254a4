package io.tidemark.node.peer;

import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.AdminRedirect;
import io.tidemark.api.proto.GroupAdminResponse;
import io.tidemark.node.group.KeyNotHeldException;
import io.tidemark.replication.NotLeaderException;
import io.tidemark.runtime.rpc.RpcErrors;
import java.util.function.Function;
import java.util.function.Supplier;

/** Answers a request that followed a stale route with a redirect instead of an error. */
public final class Redirects {
  private Redirects() {}

  public static void respondOrRedirect(
      StreamObserver<GroupAdminResponse> observer, Supplier<GroupAdminResponse> handler) {
    respondOrRedirect(
        observer,
        handler,
        redirect -> GroupAdminResponse.newBuilder().setRedirect(redirect).build());
  }

  /** Completes a unary call with the result of {@code handler}, a redirect or an error status. */
  public static <R> void respondOrRedirect(
      StreamObserver<R> observer, Supplier<R> handler, Function<AdminRedirect, R> toResponse) {
    RpcErrors.sendResponse(
        observer,
        () -> {
          AdminRedirect.Builder redirect = AdminRedirect.newBuilder();
          try {
            return handler.get();
          } catch (NotLeaderException e) {
            redirect.setReason(AdminRedirect.Reason.NOT_LEADER);
            e.findLeader().ifPresent(redirect::setLeader);
          } catch (KeyNotHeldException _) {
            redirect.setReason(AdminRedirect.Reason.KEY_NOT_HELD);
          }
          return toResponse.apply(redirect.build());
        });
  }
}
