package io.tidemark.sidecar;

import com.google.common.collect.Maps;
import io.tidemark.api.Change;
import io.tidemark.api.Lease;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Completes the leases of records, whose IDs alone a source reports with its keys. Thread-safe. */
final class LeaseRecorder {
  private static final int MAX_PARALLEL_READS = 32;

  private final LongFunction<OptionalLong> ttlReader;
  private final Supplier<ProtocolVersion> activeVersion;

  LeaseRecorder(LongFunction<OptionalLong> ttlReader, Supplier<ProtocolVersion> activeVersion) {
    this.ttlReader = ttlReader;
    this.activeVersion = activeVersion;
  }

  /**
   * Returns {@code changes} with the TTL of each lease. Until the upgrade is complete it removes
   * the leases instead, because the servers of release 0.6.0 cannot read a file that has them.
   */
  List<Change> completeLeases(List<Change> changes) {
    if (!activeVersion.get().isAtLeast(ProtocolVersion.V4)) {
      return changes.stream().map(change -> change.withLease(null)).toList();
    }
    List<Long> ids =
        changes.stream().map(LeaseRecorder::getLeaseId).filter(id -> id != 0).distinct().toList();
    Map<Long, Lease> leases =
        Maps.uniqueIndex(
            ConcurrentCalls.mapAll(ids, MAX_PARALLEL_READS, this::readLease), Lease::id);
    return changes.stream()
        .map(change -> change.withLease(leases.getOrDefault(getLeaseId(change), change.lease())))
        .toList();
  }

  private static long getLeaseId(Change change) {
    Lease lease = change.lease();
    return lease == null ? 0 : lease.id();
  }

  private Lease readLease(long id) {
    return new Lease(id, ttlReader.apply(id).orElse(Lease.UNKNOWN_TTL));
  }
}
