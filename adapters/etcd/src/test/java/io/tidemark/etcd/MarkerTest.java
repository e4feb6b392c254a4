package io.tidemark.etcd;

import static io.tidemark.etcd.Waits.awaitAvailable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.etcd.proto.ClusterGrpc;
import io.tidemark.etcd.proto.KVGrpc;
import io.tidemark.etcd.proto.Member;
import io.tidemark.etcd.proto.MemberListRequest;
import io.tidemark.etcd.proto.MemberListResponse;
import io.tidemark.etcd.proto.PutRequest;
import io.tidemark.etcd.proto.PutResponse;
import io.tidemark.etcd.proto.RangeRequest;
import io.tidemark.etcd.proto.RangeResponse;
import io.tidemark.etcd.proto.ResponseHeader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A fake server stands in for a put with an unknown outcome, and for a gRPC load balancer. */
class MarkerTest {
  private static final ResponseHeader HEADER =
      ResponseHeader.newBuilder().setClusterId(1).setMemberId(1).setRevision(2).build();

  private final List<ByteString> sentValues = new CopyOnWriteArrayList<>();

  @AutoClose("shutdownNow")
  private Server server;

  @AutoClose private ChangeSource source;
  private volatile long putMemberId = HEADER.getMemberId();

  @BeforeEach
  void startServer() throws IOException {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(new KeyService())
            .addService(new ClusterService())
            .build()
            .start();
    String address = "127.0.0.1:" + server.getPort();
    source = new EtcdAdapter().openSource("etcd://" + address + "," + address);
  }

  @Test
  void retriesWithAnotherValue() {
    SourceWatermark watermark = awaitAvailable(source::readWatermark);

    assertThat(sentValues).hasSizeGreaterThan(1).doesNotHaveDuplicates();
    assertThat(Marker.findInWatermark(watermark)).contains(new Marker(2, sentValues.getLast()));
  }

  @Test
  void refusesAConnectionOnWhichTwoMembersAnswer() {
    putMemberId = 2;

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThatThrownBy(source::readWatermark)
                    .hasMessageContaining("gRPC load balancer"));
  }

  private final class KeyService extends KVGrpc.KVImplBase {
    @Override
    public void range(RangeRequest request, StreamObserver<RangeResponse> observer) {
      observer.onNext(RangeResponse.newBuilder().setHeader(HEADER).build());
      observer.onCompleted();
    }

    @Override
    public void put(PutRequest request, StreamObserver<PutResponse> observer) {
      sentValues.add(request.getValue());
      if (sentValues.size() == 1) {
        observer.onError(Status.UNAVAILABLE.withDescription("request timed out").asException());
        return;
      }
      observer.onNext(
          PutResponse.newBuilder().setHeader(HEADER.toBuilder().setMemberId(putMemberId)).build());
      observer.onCompleted();
    }
  }

  private static final class ClusterService extends ClusterGrpc.ClusterImplBase {
    @Override
    public void memberList(MemberListRequest request, StreamObserver<MemberListResponse> observer) {
      observer.onNext(
          MemberListResponse.newBuilder()
              .addMembers(Member.newBuilder().setId(1))
              .addMembers(Member.newBuilder().setId(2))
              .build());
      observer.onCompleted();
    }
  }
}
