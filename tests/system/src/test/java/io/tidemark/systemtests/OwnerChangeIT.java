package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.api.Key;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.systemtests.fixture.CheckpointWrites;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import io.tidemark.testkit.bench.ProcessProbe;
import io.tidemark.testkit.storage.StorageRequest;
import io.tidemark.testkit.storage.StorageWrite;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Ownership moves 50 times while real agents send a flush event for each of 12,000 regions every
 * 100 ms, which queue up for the paused owner.
 */
class OwnerChangeIT {
  private static final int CHANGE_COUNT = 50;
  private static final int WARM_UP_CHANGE_COUNT = 4;
  private static final int REGIONS_PER_NODE = 4000;
  private static final int MIN_EVENTS_PER_SECOND = 20_000;
  private static final List<String> NODES = List.of("node-1", "node-2", "node-3");
  private static final List<String> COORDINATORS = List.of("coordinator-1", "coordinator-2");

  private record Usage(double threadCount, double fileDescriptorCount, long heapBytes) {}

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @AutoClose TaskFaultFixture fixture;

  private final Multiset<String> segmentCounts = ConcurrentHashMultiset.create();
  private final CheckpointWrites checkpointWrites = new CheckpointWrites();
  private BackupLayout layout;

  @Test
  void fencesEachDeposedOwnerWithoutBlockingProducersOrLeaking() throws Exception {
    fixture =
        new TaskFaultFixture(
            directory,
            new ClusterOptions()
                .addConfigOverrides(TaskFaultFixture.DIRECT_UPLOADS)
                .setRegionCount(REGIONS_PER_NODE * NODES.size())
                .addConfigOverrides(Map.of("client.relayed_calls", "false"))
                .addConfigOverrides(Map.of("backup.delta_reports", "false")));
    fixture.faults.storage().addListener(this::recordWrite);
    layout = fixture.startTask(new TaskName("payments"), Duration.ofMillis(100));
    fixture.waitForAdvance(layout);
    changeOwners(WARM_UP_CHANGE_COUNT);
    Usage initialUsage = measureUsage();
    segmentCounts.clear();

    var stopwatch = Stopwatch.createStarted();
    changeOwners(CHANGE_COUNT);

    long eventsPerSecond =
        1000L * segmentCounts.size() * REGIONS_PER_NODE / stopwatch.elapsed().toMillis();
    Usage usage = measureUsage();
    System.out.printf(
        "%d flush events/s; coordinators used %s, then %s%n", eventsPerSecond, initialUsage, usage);
    assertThat(eventsPerSecond).isGreaterThanOrEqualTo(MIN_EVENTS_PER_SECOND);
    // A leak of one thread, one socket or one coverage map (1.4 MB) per term would exceed these.
    assertThat(usage.threadCount()).isLessThan(initialUsage.threadCount() + CHANGE_COUNT / 2.0);
    assertThat(usage.fileDescriptorCount())
        .isLessThan(initialUsage.fileDescriptorCount() + CHANGE_COUNT / 2.0);
    assertThat(usage.heapBytes()).isLessThan(initialUsage.heapBytes() + (16 << 20));
    checkpointWrites.assertAcceptedWritesNeverRegress();
  }

  private void changeOwners(int changeCount) {
    for (int index = 0; index < changeCount; index++) {
      String owner = fixture.waitForElection().name();
      changeOwner(owner, COORDINATORS.get(1 - COORDINATORS.indexOf(owner)));
    }
  }

  private void changeOwner(String owner, String successor) {
    var release = new CountDownLatch(1);
    StorageRequest latePublish = holdPublishes(owner, release);
    String hiddenNode = fixture.client.getAdmin().findRegion(Key.ofUtf8("a")).leader();
    BiPredicate<String, String> partition =
        (from, to) -> from.equals(hiddenNode) && to.equals(successor);
    fixture.faults.network().addPartition(partition);
    fixture.cluster.pauseProcess(owner);
    fixture.revokeElection(owner);
    waitUntil(
        "the claim",
        () -> fixture.readCheckpoint(layout).owner().orElseThrow().name().equals(successor));

    release.countDown();
    waitUntil("the late publish", () -> checkpointWrites.findWrite(latePublish).isPresent());
    assertThat(checkpointWrites.findWrite(latePublish).orElseThrow().status())
        .isEqualTo(HTTP_PRECON_FAILED);
    waitForFlushes(hiddenNode);
    // The owner may record the offsets of segments that it has found, and nothing else.
    Checkpoint stalled = fixture.readCheckpoint(layout);
    Checkpoint deposed =
        checkpointWrites.listAcceptedVersions(CheckpointWrites::isCheckpointWrite).stream()
            .filter(version -> version.owner().map(Owner::name).equals(Optional.of(owner)))
            .toList()
            .getLast();
    assertThat(stalled.publication().orElseThrow())
        .as("publication without coverage of %s", hiddenNode)
        .usingRecursiveComparison()
        .ignoringFields("streams")
        .isEqualTo(deposed.publication().orElseThrow());
    deposed
        .streams()
        .forEach(
            (group, offsets) ->
                assertThat(stalled.streams().get(group))
                    .as("offsets of group %s", group)
                    .matches(found -> found.span(offsets).equals(found), "encloses " + offsets));

    fixture.faults.network().removePartition(partition);
    fixture.cluster.resumeProcess(owner);
    fixture.waitForAdvance(layout);
  }

  /** Holds a publish and its hedge until {@code release}, and returns the first request. */
  private StorageRequest holdPublishes(String owner, CountDownLatch release) {
    return fixture.holdRequests(
        request -> request.source().equals(owner) && CheckpointWrites.isCheckpointWrite(request),
        release);
  }

  /** Neither coordinator reads from {@code node} now, and it must keep uploading. */
  private void waitForFlushes(String node) {
    int initialCount = segmentCounts.count(node);
    waitUntil("flushes of " + node, () -> segmentCounts.count(node) >= initialCount + 4);
  }

  /** Sums over both coordinators, once only the owner's subscription threads remain. */
  private Usage measureUsage() {
    waitUntil(
        "the deposed owner's subscriptions to end",
        () -> sumMetric("tidemark_coordinator_subscriptions") == NODES.size());
    long heapBytes = 0;
    for (String coordinator : COORDINATORS) {
      heapBytes += new ProcessProbe(fixture.cluster, coordinator).measureLiveHeap();
    }
    return new Usage(sumMetric("jvm_threads_current"), sumMetric("process_open_fds"), heapBytes);
  }

  private double sumMetric(String name) {
    double sum = 0;
    for (String coordinator : COORDINATORS) {
      sum += new ProcessProbe(fixture.cluster, coordinator).readMetric(name);
    }
    return sum;
  }

  private void recordWrite(StorageWrite write) {
    checkpointWrites.recordWrite(write);
    if (write.isAccepted() && write.request().getObjectName().contains("/log/")) {
      segmentCounts.add(write.request().source());
    }
  }
}
