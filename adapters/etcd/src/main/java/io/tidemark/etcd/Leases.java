package io.tidemark.etcd;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.tidemark.etcd.proto.KVGrpc;
import io.tidemark.etcd.proto.LeaseGrantRequest;
import io.tidemark.etcd.proto.LeaseGrpc;
import io.tidemark.etcd.proto.LeaseRevokeRequest;
import io.tidemark.etcd.proto.LeaseRevokeResponse;
import io.tidemark.etcd.proto.LeaseTimeToLiveRequest;
import java.util.OptionalLong;

/** The requests of etcd's lease service. */
final class Leases {
  private Leases() {}

  /** Returns the ID that etcd has chosen. */
  static long grantLease(EtcdClient client, long ttlSeconds) {
    var request = LeaseGrantRequest.newBuilder().setTtlSeconds(ttlSeconds).build();
    return client
        .callMember(EtcdClient.LONG_TIMEOUT, stub -> createStub(stub).leaseGrant(request))
        .getId();
  }

  /** Returns the TTL that was granted, or empty if the lease has ended. */
  static OptionalLong readTtlSeconds(EtcdClient client, long leaseId) {
    var request = LeaseTimeToLiveRequest.newBuilder().setId(leaseId).build();
    long ttlSeconds =
        client
            .callMember(EtcdClient.LONG_TIMEOUT, stub -> createStub(stub).leaseTimeToLive(request))
            .getGrantedTtlSeconds();
    return ttlSeconds > 0 ? OptionalLong.of(ttlSeconds) : OptionalLong.empty();
  }

  /** Also deletes the keys that are attached to the lease. */
  static void revokeLease(EtcdClient client, long leaseId) {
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
  }

  private static LeaseGrpc.LeaseBlockingStub createStub(KVGrpc.KVBlockingStub stub) {
    return LeaseGrpc.newBlockingStub(stub.getChannel())
        .withDeadline(stub.getCallOptions().getDeadline());
  }
}
