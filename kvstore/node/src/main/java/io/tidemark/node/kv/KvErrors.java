package io.tidemark.node.kv;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.node.batch.OverloadedException;
import io.tidemark.replication.NotLeaderException;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts the failures that occur outside the state machine into results. */
final class KvErrors {
  private static final Logger logger = LoggerFactory.getLogger(KvErrors.class);

  private KvErrors() {}

  static List<KvResult> createResults(List<KvOperation> operations, Throwable failure) {
    KvError error = toError(failure);
    return operations.stream().map(operation -> createResult(operation, error)).toList();
  }

  static KvResult createResult(KvOperation operation, KvError error) {
    return KvResult.newBuilder().setId(operation.getId()).setError(error).build();
  }

  /** Only a failure that is known to have had no effect gets a code other than UNAVAILABLE. */
  private static KvError toError(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return toError(failure.getCause());
    }
    KvError.Builder error = KvError.newBuilder().setMessage(String.valueOf(failure.getMessage()));
    switch (failure) {
      case NotLeaderException notLeader -> {
        error.setCode(KvError.Code.NOT_LEADER);
        notLeader.findLeader().ifPresent(error::setLeaderNode);
      }
      case OverloadedException _ -> error.setCode(KvError.Code.OVERLOADED);
      case InvalidInputException _ -> error.setCode(KvError.Code.INVALID_ARGUMENT);
      case TidemarkException _ -> error.setCode(KvError.Code.UNAVAILABLE);
      default -> {
        logger.error("A key-value operation failed unexpectedly", failure);
        error.setCode(KvError.Code.UNAVAILABLE).setMessage(failure.toString());
      }
    }
    return error.build();
  }
}
