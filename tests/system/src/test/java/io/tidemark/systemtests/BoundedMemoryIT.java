package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.storage.ObjectStores;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.testkit.restore.SyntheticBackupWriter;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Exports and compacts inputs that are far larger than the heap. The inputs scale with the heap;
 * {@code -Dtidemark.heapMebibytes=512} gives a million objects, 10 million versions and 5 GiB.
 */
class BoundedMemoryIT {
  private static final int HEAP_MEBIBYTES = Integer.getInteger("tidemark.heapMebibytes", 48);
  private static final Cli CLI =
      Cli.create().withJvmOptions("-Xmx" + HEAP_MEBIBYTES + "m", "-XX:+ExitOnOutOfMemoryError");
  private static final TaskName TASK = new TaskName("large");
  private static final long START_TS = Timestamps.fromMillis(1_700_000_000_000L);
  private static final long FLUSH_TS = Timestamps.fromMillis(2000);

  @TempDir private Path directory;

  @Test
  void exportsManyObjects() throws Exception {
    int groupCount = 100;
    int flushCount = HEAP_MEBIBYTES * 20;
    SyntheticBackupWriter writer =
        createWriter(
            IntStream.range(0, groupCount)
                .mapToObj(
                    index ->
                        KeyRange.ofUtf8(
                            index == 0 ? "" : formatKey(index),
                            index == groupCount - 1 ? "" : formatKey(index + 1))));
    IntStream.range(0, groupCount)
        .parallel()
        .forEach(
            group -> {
              for (int flush = 1; flush <= flushCount; flush++) {
                writer.writeSegment(
                    group,
                    Stream.of(createPut(group, getClosedTs(flush), "flush " + flush)),
                    getClosedTs(flush));
              }
            });
    writer.publishCheckpoint(getClosedTs(flushCount));

    assertExportAroundMaintenance(groupCount, "flush " + flushCount);
  }

  @Test
  void exportsKeyWithManyVersions() throws Exception {
    int versionsPerFlush = 20_000;
    SyntheticBackupWriter writer = createWriter(Stream.of(KeyRange.ALL));
    for (int flush = 1; flush <= HEAP_MEBIBYTES; flush++) {
      long closedTs = getClosedTs(flush);
      writer.writeSegment(
          0,
          LongStream.range(0, versionsPerFlush)
              .mapToObj(age -> createPut(0, closedTs - age, "x".repeat(180) + (closedTs - age))),
          closedTs);
    }
    writer.publishCheckpoint(getClosedTs(HEAP_MEBIBYTES));

    assertExportAroundMaintenance(1, "x".repeat(180) + getClosedTs(HEAP_MEBIBYTES));
  }

  @Test
  void exportsStateTenTimesTheHeap() throws Exception {
    int flushCount = 10 * HEAP_MEBIBYTES;
    int keysPerFlush = 1024;
    String value = "x".repeat(1024);
    SyntheticBackupWriter writer = createWriter(Stream.of(KeyRange.ALL));
    IntStream.range(0, flushCount)
        .forEach(
            flush ->
                writer.writeSegment(
                    0,
                    IntStream.range(0, keysPerFlush)
                        .mapToObj(
                            index ->
                                createPut(
                                    index * flushCount + flush, getClosedTs(flush + 1), value)),
                    getClosedTs(flush + 1)));
    writer.publishCheckpoint(getClosedTs(flushCount));

    assertExportAroundMaintenance(flushCount * keysPerFlush, value);
  }

  private void assertExportAroundMaintenance(int keyCount, String expectedValue) throws Exception {
    assertExport(keyCount, expectedValue);
    CLI.run(
            "backup",
            "compact",
            "--storage=file://" + directory,
            "--task=" + TASK,
            "--snapshot",
            "--grace-period=0s")
        .assertSuccess();
    assertExport(keyCount, expectedValue);
  }

  private void assertExport(int keyCount, String expectedValue) throws Exception {
    Process process =
        CLI.start("export", "--storage=file://" + directory, "--task=" + TASK, "--to=latest");
    try (var output = process.inputReader(UTF_8)) {
      for (int index = 0; index < keyCount; index++) {
        assertThat(output.readLine())
            .isEqualTo(
                "{\"key\":\"" + formatKey(index) + "\",\"value\":\"" + expectedValue + "\"}");
      }
      assertThat(output.readLine()).isNull();
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  private SyntheticBackupWriter createWriter(Stream<KeyRange> groupRanges) {
    return new SyntheticBackupWriter(
        ObjectStores.open("file://" + directory),
        TASK,
        START_TS,
        groupRanges.map(RegionSet::of).toList());
  }

  private static long getClosedTs(int flush) {
    return START_TS + flush * FLUSH_TS;
  }

  private static Change createPut(int keyIndex, long commitTs, String value) {
    return new Change(Key.ofUtf8(formatKey(keyIndex)), commitTs, ByteString.copyFromUtf8(value));
  }

  private static String formatKey(int index) {
    return HexFormat.of().toHexDigits(index);
  }
}
