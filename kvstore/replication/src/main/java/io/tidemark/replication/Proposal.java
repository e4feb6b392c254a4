package io.tidemark.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Accompanies a proposed entry through SOFAJRaft. The state machine driver completes {@code
 * result}; SOFAJRaft runs the closure only to report a failure.
 */
record Proposal<R>(CompletableFuture<R> result, Function<Status, RuntimeException> errorMapper)
    implements Closure {
  @Override
  public void run(Status status) {
    result.completeExceptionally(errorMapper.apply(status));
  }
}
