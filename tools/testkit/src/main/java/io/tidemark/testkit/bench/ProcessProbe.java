package io.tidemark.testkit.bench;

import io.tidemark.api.TidemarkException;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.process.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads the resource usage and the metrics of one running process of a local cluster. */
public record ProcessProbe(LocalCluster cluster, String name) {
  public Duration readCpuTime() {
    return getHandle().info().totalCpuDuration().orElseThrow();
  }

  /** Returns the value of one Prometheus sample, given as its name followed by any labels. */
  public double readMetric(String sample) {
    Map<String, Double> valuesBySuffix =
        MetricsScraper.sumSamples(cluster, List.of(cluster.getProcess(name)), sample);
    return Optional.ofNullable(valuesBySuffix.get(""))
        .orElseThrow(() -> new TidemarkException("%s does not export %s".formatted(name, sample)));
  }

  /** Runs a full garbage collection in the process, and returns the bytes of heap still in use. */
  public long measureLiveHeap() {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    Programs.runProgram(jcmd.toString(), Long.toString(getHandle().pid()), "GC.run")
        .getOutputOrThrow();
    return (long) readMetric("jvm_memory_used_bytes{area=\"heap\"}");
  }

  private ProcessHandle getHandle() {
    return cluster.findHandle(name).orElseThrow(() -> new TidemarkException(name + " has exited"));
  }
}
