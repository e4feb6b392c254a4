package io.tidemark.etcd;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.tidemark.etcd.proto.KVGrpc;
import io.tidemark.etcd.proto.LeaseGrantRequest;
import io.tidemark.etcd.proto.LeaseGrpc;
import io.tidemark.etcd.proto.LeaseRevokeRequest;
import io.tidemark.etcd.proto.LeaseRevokeResponse;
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
      var request = LeaseGrantRequest.newBuilder().setTtlSeconds(TIME_TO_LIVE.toSeconds()).build();
      leaseId =
          client
              .callMember(EtcdClient.LONG_TIMEOUT, stub -> createStub(stub).leaseGrant(request))
              .getId();
    }
    return leaseId;
  }

  /** Also deletes the keys that are attached to the lease. */
  synchronized void revokeLease() {
    var request = LeaseRevokeRequest.newBuilder().setId(leaseId).build();
    var _ =
        client.callMember(
            EtcdClient.LONG_TIMEOUT,
            stub -> {
              try {
                return createStub(stub).leaseRevoke(request);
              } catch (StatusRuntimeException e) {
                if (e.getStatus().getCode() != Status.Code.NOT_FOUND) {
                  throw e;
                }
                // An attempt whose reply was lost has revoked it.
                return LeaseRevokeResponse.getDefaultInstance();
              }
            });
    leaseId = 0;
  }

  private static LeaseGrpc.LeaseBlockingStub createStub(KVGrpc.KVBlockingStub stub) {
    return LeaseGrpc.newBlockingStub(stub.getChannel())
        .withDeadline(stub.getCallOptions().getDeadline());
  }
}
