package io.tidemark.coordinator;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.AgentUpdate;
import io.tidemark.api.proto.SubscribeRequest;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** A task, and reports for it. */
public final class Fixtures {
  public static final IncarnationId INCARNATION = new IncarnationId("first");
  public static final long START_TS = Timestamps.fromMillis(1_000_000);
  public static final TaskSpec SPEC =
      new TaskSpec(
          new TaskName("payments"),
          INCARNATION,
          "file:///backups",
          START_TS,
          KeyRanges.ALL,
          Duration.ofSeconds(2));

  private Fixtures() {}

  /** Starts an agent on loopback that passes each subscription to {@code streamConsumer}. */
  public static ServerContext startAgent(
      Path directory, Consumer<ServerCallStreamObserver<AgentUpdate>> streamConsumer) {
    return startAgent(
        directory,
        new AgentGrpc.AgentImplBase() {
          @Override
          public void subscribe(SubscribeRequest request, StreamObserver<AgentUpdate> observer) {
            streamConsumer.accept((ServerCallStreamObserver<AgentUpdate>) observer);
          }
        });
  }

  public static ServerContext startAgent(Path directory, AgentGrpc.AgentImplBase service) {
    var config = ClusterConfig.create("test", List.of(), List.of(), List.of());
    var server = ServerContext.open(ServerSettings.onLoopback("node-1", config, directory));
    server.getRpcServer().addService(service, Role.NODE);
    return server;
  }

  /** Returns a report in which one group covers all keys at {@code closedTs}. */
  public static FlushReport createReport(
      long sequence, long closedTs, FinalWatermark... releasedRegions) {
    return createReport(sequence, closedTs, /* retentionTs= */ 0, releasedRegions);
  }

  public static FlushReport createReport(
      long sequence, long closedTs, long retentionTs, FinalWatermark... releasedRegions) {
    var watermark =
        new Watermark(
            new GroupId(1),
            sequence,
            closedTs,
            retentionTs,
            RegionSet.of(KeyRange.ALL),
            List.of(),
            List.of(),
            List.of(releasedRegions));
    return new FlushReport(
        INCARNATION, "node-1", /* runId= */ 1, sequence, List.of(new StreamFlush(0, watermark)));
  }
}
