package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.etcd.proto.ClusterGrpc;
import io.tidemark.etcd.proto.KVGrpc;
import io.tidemark.etcd.proto.Member;
import io.tidemark.etcd.proto.MemberListRequest;
import io.tidemark.etcd.proto.MemberListResponse;
import io.tidemark.etcd.proto.RangeRequest;
import io.tidemark.etcd.proto.RangeResponse;
import io.tidemark.etcd.proto.WatchGrpc;
import io.tidemark.etcd.proto.WatchRequest;
import io.tidemark.etcd.proto.WatchResponse;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A member that loads a Raft snapshot continues its watches from an old revision. A fake server
 * sends those responses, because a real member does so only after a race.
 */
class ReplayedWatchTest {
  private volatile boolean isCompacted;

  @ParameterizedTest
  @CsvSource({"5,0,false", "0,7,false", "13,0,false", "0,20,true", "13,0,true"})
  void reportsLostHistoryOnlyIfAReadConfirmsIt(
      long eventRevision, long compactRevision, boolean isLost) throws IOException {
    WatchResponse unexpected =
        eventRevision > 0
            ? createResponse(eventRevision)
            : WatchResponse.newBuilder().setCompactRevision(compactRevision).build();
    Server server = startServer(List.of(createResponse(11), unexpected));
    try (var client = new EtcdClient(EtcdUrl.parse("etcd://127.0.0.1:" + server.getPort()))) {
      client.checkRetained(10);
      try (var watch = new RevisionWatch(client, 10)) {
        assertThat(watch.readRevision().orElseThrow().number()).isEqualTo(11);
        isCompacted = isLost;

        assertThatThrownBy(watch::readRevision)
            .isExactlyInstanceOf(
                isLost ? HistoryUnavailableException.class : UnavailableException.class);
      }
    } finally {
      server.shutdownNow();
    }
  }

  private static WatchResponse createResponse(long revision) {
    var response = WatchResponse.newBuilder();
    response.addEventsBuilder().getKvBuilder().setModRevision(revision);
    return response.build();
  }

  private Server startServer(List<WatchResponse> responses) throws IOException {
    return NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
        .addService(
            new KVGrpc.KVImplBase() {
              @Override
              public void range(RangeRequest request, StreamObserver<RangeResponse> observer) {
                if (isCompacted && request.getRevision() > 0) {
                  observer.onError(
                      Status.OUT_OF_RANGE
                          .withDescription("required revision has been compacted")
                          .asException());
                } else {
                  observer.onNext(RangeResponse.getDefaultInstance());
                  observer.onCompleted();
                }
              }
            })
        .addService(
            new ClusterGrpc.ClusterImplBase() {
              @Override
              public void memberList(
                  MemberListRequest request, StreamObserver<MemberListResponse> observer) {
                observer.onNext(
                    MemberListResponse.newBuilder()
                        .addMembers(Member.getDefaultInstance())
                        .build());
                observer.onCompleted();
              }
            })
        .addService(
            new WatchGrpc.WatchImplBase() {
              @Override
              public StreamObserver<WatchRequest> watch(StreamObserver<WatchResponse> observer) {
                return new StreamObserver<>() {
                  @Override
                  public void onNext(WatchRequest request) {
                    responses.forEach(observer::onNext);
                  }

                  @Override
                  public void onError(Throwable failure) {}

                  @Override
                  public void onCompleted() {}
                };
              }
            })
        .build()
        .start();
  }
}
