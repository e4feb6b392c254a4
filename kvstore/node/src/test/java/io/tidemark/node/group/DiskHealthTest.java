package io.tidemark.node.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.tidemark.api.GroupId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskHealthTest {
  private long nowNanos;
  private final DiskHealth health =
      new DiskHealth(
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void failsUntilAProbeSucceeds(@TempDir Path directory) throws IOException {
    Path blockingDirectory = Files.createDirectory(directory.resolve("disk-probe"));
    health.probeDisk(directory);
    assertThat(health.findFailure().orElseThrow()).contains(directory.toString(), "has failed");

    Files.delete(blockingDirectory);
    health.probeDisk(directory);
    assertThat(health.findFailure()).isEmpty();
  }

  @Test
  void failsWhileAProbeHangs() {
    health.startProbe();
    nowNanos += DiskHealth.PROBE_TIMEOUT.toNanos();
    assertThat(health.findFailure()).isEmpty();

    nowNanos++;
    assertThat(health.findFailure()).contains("the disk has not completed a write in 10 s");
  }

  @Test
  void failsOnlyWhileOneReplicaKeepsFailing() {
    for (int count = 0; count < DiskHealth.MIN_FAILURE_COUNT; count++) {
      assertThat(health.findFailure()).isEmpty();
      nowNanos += DiskHealth.MAX_FAILURE_GAP.toNanos();
      health.recordReplicaFailure(new GroupId(1), "first");
      health.recordReplicaFailure(new GroupId(2 + count), "other");
    }
    assertThat(health.findFailure()).contains("first");

    nowNanos += DiskHealth.MAX_FAILURE_GAP.toNanos() + 1;
    assertThat(health.findFailure()).isEmpty();
  }
}
