package io.tidemark.backupadapter.retention;

import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.restore.RestoreTarget;
import io.tidemark.node.InProcessCluster;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.runtime.file.DiskReserve;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Measures the files of real replicas. No test writes anything while it waits for their space. */
class DiskReserveTest {
  private static final int MEBIBYTE = 1 << 20;
  private static final GroupId GROUP = new GroupId(1);
  private static final String NODE = "node-1";

  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(
          Map.of(
              "store.disk_reserve_bytes", "" + 16 * MEBIBYTE,
              "store.snapshot_log_bytes", "" + 16 * MEBIBYTE,
              "store.history_window", "1s"));

  @Test
  void failsTaskWhoseBaseSnapshotHoldReachesTheReserveAndFreesItsSpace() {
    TaskRegistry registry = TaskRegistry.of(cluster.getMetadata());
    IncarnationId stalled = cluster.registerTask().getIncarnation();
    long initialBytes = measureUsedBytes();
    for (int round = 0; round < 24; round++) {
      cluster.putValues(createValues("a/", 100, 10_000));
    }
    assertThat(measureUsedBytes()).isGreaterThan(initialBytes + 24 * MEBIBYTE);
    var limiter =
        new BacklogLimiter(
            NODE,
            cluster.getConfig().store(),
            new ClusterBacklogLimit(cluster.getMetadata().getMembership()),
            new DiskReserve(16 * MEBIBYTE, () -> 15 * MEBIBYTE),
            registry,
            cluster.getClient()::fetchTimestamp);

    waitUpToTimeout()
        .until(
            () -> {
              limiter.enforceLimit(cluster.getNode(NODE).getGroups().listGroups());
              return registry.readState().listLiveTasks().isEmpty();
            });

    assertThat(registry.readState().findTask(stalled).orElseThrow().failureReason())
        .contains("disk space of " + NODE, "store.disk_reserve_bytes");
    waitUntilUsedBytesAreBelow(initialBytes + 10 * MEBIBYTE);
    assertThat(cluster.scanPrefix("a/")).isEqualTo(createValues("a/", 100, 10_000));
  }

  @Test
  void abortFreesTheSpaceOfARestore() {
    RestoreTarget target = cluster.getRestoreTarget();
    long initialBytes = measureUsedBytes();
    assertThat(target.fenceRanges("id", GROUP, KeyRanges.of(KeyRange.ofUtf8("b", "c")))).isTrue();
    for (int file = 10; file < 40; file++) {
      var values = new TreeMap<>(createValues("b/" + file, 100, 10_000));
      cluster
          .getAdapter(NODE)
          .getRestoreSink()
          .ingestVersions(
              "id",
              GROUP,
              writer ->
                  values.forEach(
                      (key, value) ->
                          writer.addVersion(
                              Bytes.concat(key.getBytes(), value.toByteArray()),
                              0,
                              key.size(),
                              value.size(),
                              1)));
    }
    waitUpToTimeout().until(() -> measureUsedBytes() > initialBytes + 20 * MEBIBYTE);

    target.abortRestore("id", GROUP);

    waitUntilUsedBytesAreBelow(initialBytes + 10 * MEBIBYTE);
  }

  private static void waitUntilUsedBytesAreBelow(long limitBytes) {
    waitUpToTimeout().untilAsserted(() -> assertThat(measureUsedBytes()).isLessThan(limitBytes));
  }

  /** Counts a file with several links once. */
  private static long measureUsedBytes() {
    return waitUpToTimeout()
        .ignoreExceptions() // A file can disappear during the walk.
        .until(DiskReserveTest::sumFileSizes, _ -> true);
  }

  private static long sumFileSizes() throws IOException {
    Map<Object, Long> sizesByInode = new HashMap<>();
    try (Stream<Path> files = Files.walk(cluster.getDataDirectory(NODE))) {
      for (Path file : files.toList()) {
        var attributes = Files.readAttributes(file, BasicFileAttributes.class);
        sizesByInode.put(attributes.fileKey(), attributes.size());
      }
    }
    return sizesByInode.values().stream().mapToLong(Long::longValue).sum();
  }
}
