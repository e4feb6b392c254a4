package io.tidemark.etcd;

import com.google.protobuf.Message;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.UnavailableException;
import io.tidemark.etcd.proto.KVGrpc;
import io.tidemark.etcd.proto.LeaseGrantRequest;
import io.tidemark.etcd.proto.LeaseGrpc;
import io.tidemark.etcd.proto.LeaseKeepAliveRequest;
import io.tidemark.etcd.proto.LeaseKeepAliveResponse;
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

  /** Grants the lease {@code leaseId}, or restarts its TTL if it exists. */
  static void grantOrRenewLease(EtcdClient client, long leaseId, long ttlSeconds) {
    var request = LeaseGrantRequest.newBuilder().setId(leaseId).setTtlSeconds(ttlSeconds).build();
    var _ =
        client.<Message>callMember(
            EtcdClient.LONG_TIMEOUT,
            stub -> {
              try {
                return createStub(stub).leaseGrant(request);
              } catch (StatusRuntimeException e) {
                if (!String.valueOf(e.getStatus().getDescription()).contains("already exists")) {
                  throw e;
                }
                return renewLease(stub, leaseId);
              }
            });
  }

  /** The stream stays open until the response, because etcd's gRPC proxy would drop it. */
  private static LeaseKeepAliveResponse renewLease(KVGrpc.KVBlockingStub stub, long leaseId) {
    var call =
        LeaseGrpc.newBlockingV2Stub(stub.getChannel())
            .withDeadline(stub.getCallOptions().getDeadline())
            .leaseKeepAlive();
    try {
      call.write(LeaseKeepAliveRequest.newBuilder().setId(leaseId).build());
      LeaseKeepAliveResponse response = call.read();
      if (response == null) {
        throw new UnavailableException("etcd has not renewed lease %x".formatted(leaseId));
      }
      return response;
    } catch (StatusException e) {
      throw e.getStatus().asRuntimeException();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted while renewing a lease of etcd", e);
    } finally {
      call.cancel("the lease needs one renewal", null);
    }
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
