package io.tidemark.etcd;

import com.google.common.hash.Hashing;
import io.tidemark.api.Lease;
import io.tidemark.api.source.Row;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Grants one lease in the target for each lease of the source. Thread-safe.
 *
 * <p>The new lease has another ID. A client that could renew its old one would never learn that the
 * keys which it attached after the restored time are gone. Every process of one restore computes
 * the same ID, so keys share a lease whichever process writes them.
 */
final class RestoredLeases {
  private final EtcdClient client;
  private final LongSupplier restoreId;

  /** The source's lease for each ID that this object has granted or renewed. */
  private final Map<Long, Lease> grantedLeases = new ConcurrentHashMap<>();

  /** {@code restoreId} is equal in all processes of a restore, and unique within the target. */
  RestoredLeases(EtcdClient client, LongSupplier restoreId) {
    this.client = client;
    this.restoreId = restoreId;
  }

  /** Returns the target's ID for the source's {@code lease}, which is zero for none. */
  long acquireId(Lease lease) {
    if (lease.isNone()) {
      return lease.id();
    }
    long id = computeId(lease);
    grantedLeases.computeIfAbsent(
        id,
        _ -> {
          Leases.grantOrRenewLease(client, id, lease.ttlSeconds());
          return lease;
        });
    return id;
  }

  /**
   * Makes {@link #acquireId} grant each lease of {@code rows} again that has ended in the target.
   */
  void forgetEnded(List<Row> rows) {
    for (long id : rows.stream().map(row -> computeId(row.lease())).distinct().toList()) {
      if (grantedLeases.containsKey(id) && Leases.readTtlSeconds(client, id).isEmpty()) {
        grantedLeases.remove(id);
      }
    }
  }

  /** The result is positive, like the IDs that etcd chooses. */
  private long computeId(Lease lease) {
    long hash =
        Hashing.sha256()
            .newHasher()
            .putLong(restoreId.getAsLong())
            .putLong(lease.id())
            .putLong(lease.ttlSeconds())
            .hash()
            .asLong();
    return Math.max(1, hash >>> 1);
  }
}
