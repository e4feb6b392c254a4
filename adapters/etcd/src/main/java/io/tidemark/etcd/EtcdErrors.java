package io.tidemark.etcd;

import com.google.common.net.HostAndPort;
import io.grpc.Status;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;

/** Classifies the errors of etcd by their text, as etcd's own clients do. */
final class EtcdErrors {
  /** A request has reached its deadline. */
  static final class DeadlineException extends UnavailableException {
    DeadlineException(String message) {
      super(message);
    }
  }

  private EtcdErrors() {}

  static TidemarkException convertStatus(Status status, HostAndPort endpoint) {
    String description = String.valueOf(status.getDescription());
    String message =
        "etcd at %s: %s%s"
            .formatted(
                endpoint,
                description,
                status.getCause() == null ? "" : ": " + status.getCause().getMessage());
    if (description.contains("has been compacted")) {
      return HistoryUnavailableException.ofDiscardedLog(message);
    } else if (description.matches(".*(too large|larger than max|exceeds maximum size).*")) {
      return new EtcdClient.TooLargeException(message);
    } else if (description.contains("database space exceeded")) {
      return new InvalidInputException(
          message
              + "; raise --quota-backend-bytes on each member, and then clear the NOSPACE alarm,"
              + " which outlasts a restart, with 'etcdctl alarm disarm'");
    } else if (description.contains("revision of auth store is old")) {
      // A user or a role changed during the request. The code is INVALID_ARGUMENT.
      return new UnavailableException(message);
    }
    return switch (status.getCode()) {
      case INVALID_ARGUMENT, PERMISSION_DENIED, UNAUTHENTICATED ->
          new InvalidInputException(message);
      case DEADLINE_EXCEEDED -> new DeadlineException(message);
      default -> new UnavailableException(message);
    };
  }
}
