package io.tidemark.etcd;

import io.tidemark.api.Lease;
import io.tidemark.api.source.Row;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Grants one lease in the target for each lease of the source. Thread-safe.
 *
 * <p>The new lease has another ID. A client that could renew its old one would never learn that the
 * keys which it attached after the restored time are gone.
 */
final class RestoredLeases {
  private final EtcdClient client;
  private final Map<Lease, Long> targetIds = new ConcurrentHashMap<>();

  RestoredLeases(EtcdClient client) {
    this.client = client;
  }

  /** Returns the target's ID for the source's {@code lease}, which is zero for none. */
  long acquireId(Lease lease) {
    return lease.isNone()
        ? lease.id()
        : targetIds.computeIfAbsent(lease, _ -> Leases.grantLease(client, lease.ttlSeconds()));
  }

  /** Makes {@link #acquireId} replace each lease of {@code rows} that has ended in the target. */
  void forgetEnded(List<Row> rows) {
    for (Lease lease : rows.stream().map(Row::lease).distinct().toList()) {
      Long id = targetIds.get(lease);
      if (id != null && Leases.readTtlSeconds(client, id).isEmpty()) {
        targetIds.remove(lease, id);
      }
    }
  }
}
