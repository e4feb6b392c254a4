package io.tidemark.client;

import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.proto.LockInfo;
import java.util.List;

/** Deals with the locks that blocked an operation, before the operation is retried. */
@FunctionalInterface
interface LockHandler {
  /** Only waits; for operations that locks do not block. */
  LockHandler NONE = (_, _, _) -> {};

  /** Throws to fail the blocked operation instead. */
  void handleLocks(GroupId group, List<LockInfo> locks, Deadline deadline);
}
