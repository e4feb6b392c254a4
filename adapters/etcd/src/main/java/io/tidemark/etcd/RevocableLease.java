package io.tidemark.etcd;

import java.time.Duration;

/** A lease whose revocation makes etcd refuse every delayed put that names it. Thread-safe. */
final class RevocableLease {
  /** Longer than a caller's retries. A lease that a killed command leaves expires after it. */
  private static final Duration TIME_TO_LIVE = Duration.ofHours(1);

  private final EtcdClient client;

  /** Zero unless a lease is granted. */
  private long leaseId;

  RevocableLease(EtcdClient client) {
    this.client = client;
  }

  /** Returns the same ID until it is revoked, so that one revocation covers all retries. */
  synchronized long acquireId() {
    if (leaseId == 0) {
      leaseId = Leases.grantLease(client, TIME_TO_LIVE.toSeconds());
    }
    return leaseId;
  }

  /** Also deletes the keys that are attached to the lease. */
  synchronized void revokeLease() {
    Leases.revokeLease(client, leaseId);
    leaseId = 0;
  }
}
