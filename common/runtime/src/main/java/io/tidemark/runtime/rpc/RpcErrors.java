package io.tidemark.runtime.rpc;

import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries the type and message of a {@link TidemarkException} across an RPC as a gRPC status. */
public final class RpcErrors {
  private static final Logger logger = LoggerFactory.getLogger(RpcErrors.class);

  private RpcErrors() {}

  /** Completes a unary call with the result of {@code handler}, or the status of its exception. */
  public static <T> void sendResponse(StreamObserver<T> observer, Callable<T> handler) {
    T response;
    try {
      response = handler.call();
    } catch (Exception e) {
      observer.onError(toStatusException(e));
      return;
    }
    observer.onNext(response);
    observer.onCompleted();
  }

  /** Runs a call of a blocking stub, and throws its failure as by {@link #fromThrowable}. */
  @CanIgnoreReturnValue
  public static <T> T call(Supplier<T> rpc) {
    try {
      return rpc.get();
    } catch (StatusRuntimeException e) {
      throw fromThrowable(e);
    }
  }

  /** Returns the status for a handler's {@code failure}. An unexpected failure is also logged. */
  public static StatusRuntimeException toStatusException(Throwable failure) {
    Optional<Status> status = findStatus(failure);
    if (status.isEmpty()) {
      logger.error("RPC handler failed", failure);
    }
    return status
        .orElse(Status.INTERNAL.withDescription(failure.toString()))
        .asRuntimeException(Status.trailersFromThrowable(failure));
  }

  /**
   * Returns the exception for a failed call. Transport failures, timeouts and cancellations become
   * {@link UnavailableException}: the request may or may not have taken effect.
   */
  public static TidemarkException fromThrowable(Throwable failure) {
    Status status = findStatus(failure).orElse(Status.UNKNOWN.withDescription(failure.toString()));
    String message = describeStatus(status);
    return switch (status.getCode()) {
      case INVALID_ARGUMENT -> new InvalidInputException(message, failure);
      case DATA_LOSS -> new DamagedBackupException(message, failure);
      case UNAVAILABLE, DEADLINE_EXCEEDED, CANCELLED, ABORTED ->
          new UnavailableException(message, failure);
      // A cause is never transmitted, so a status that has one arose in the local transport.
      case UNKNOWN, INTERNAL ->
          status.getCause() == null
              ? new TidemarkException(message, failure)
              : new UnavailableException(message, failure);
      default -> new TidemarkException(message, failure);
    };
  }

  /** As {@link #fromThrowable}, with the name of the node unless the backup is the cause. */
  public static TidemarkException fromNodeFailure(String nodeName, RuntimeException cause) {
    TidemarkException failure = fromThrowable(cause);
    String message = "node %s: %s".formatted(nodeName, failure.getMessage());
    return switch (failure) {
      case UnavailableException _ -> new UnavailableException(message, cause);
      case DamagedBackupException _ -> failure;
      default -> new TidemarkException(message, cause);
    };
  }

  /** Returns the status of the outermost expected exception in the chain of {@code failure}. */
  private static Optional<Status> findStatus(Throwable failure) {
    String message = failure.getMessage();
    return switch (failure) {
      case StatusRuntimeException e -> Optional.of(e.getStatus());
      case StatusException e -> Optional.of(e.getStatus());
      case InvalidInputException _ -> Optional.of(Status.INVALID_ARGUMENT.withDescription(message));
      case DamagedBackupException _ -> Optional.of(Status.DATA_LOSS.withDescription(message));
      case UnavailableException _ -> Optional.of(Status.UNAVAILABLE.withDescription(message));
      case TidemarkException _ -> Optional.of(Status.FAILED_PRECONDITION.withDescription(message));
      case TimeoutException _ -> Optional.of(Status.DEADLINE_EXCEEDED.withDescription(message));
      case InterruptedException _, CancellationException _ -> Optional.of(Status.CANCELLED);
      default -> Optional.ofNullable(failure.getCause()).flatMap(RpcErrors::findStatus);
    };
  }

  private static String describeStatus(Status status) {
    String description = requireNonNullElse(status.getDescription(), status.getCode().name());
    Throwable cause = status.getCause();
    String detail = cause == null ? null : cause.getMessage();
    return detail == null ? description : description + ": " + detail;
  }
}
