package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.process.ClusterDirectory;
import io.tidemark.launcher.process.NodeAotCache;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class NodeAotCacheIT {
  @Test
  void nodeLoadsItsClassesFromTrainedCache(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    Path classLog = directory.resolve("classes.log");
    ClusterOptions options =
        new ClusterOptions()
            .setLightweight(true)
            .setObjectStore(false)
            .setNodeCount(1)
            .setProcessCount(ProcessRole.METADATA, 1)
            .setProcessCount(ProcessRole.PLACEMENT, 1)
            .setProcessCount(ProcessRole.COORDINATOR, 0)
            .setProcessCount(ProcessRole.COMPACTOR, 0)
            .addJvmOption(ProcessRole.NODE, "-Xlog:class+load:file=" + classLog);
    try (var cluster = LocalCluster.create(directory, options)) {
      new NodeAotCache(new ClusterDirectory(directory)).createCache();
      cluster.startCluster();
    }

    assertThat(classLog).content().contains("io.tidemark.node.Node source: shared objects file");
  }
}
