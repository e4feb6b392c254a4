package io.tidemark.testkit.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.TidemarkException;
import io.tidemark.launcher.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** Reads the resource usage and the metrics of one running process of a local cluster. */
public record ProcessProbe(LocalCluster cluster, String name) {
  public Duration readCpuTime() {
    return getHandle().info().totalCpuDuration().orElseThrow();
  }

  /** Returns the value of one Prometheus sample, given as its name followed by any labels. */
  public double readMetric(String sample) throws IOException {
    return cluster.readMetrics(name).stream()
        .filter(line -> line.startsWith(sample + " "))
        .map(line -> Double.parseDouble(line.substring(sample.length())))
        .findFirst()
        .orElseThrow(() -> new TidemarkException("%s does not export %s".formatted(name, sample)));
  }

  /** Runs a full garbage collection in the process, and returns the bytes of heap still in use. */
  public long measureLiveHeap() throws IOException, InterruptedException {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    Process process =
        new ProcessBuilder(jcmd.toString(), Long.toString(getHandle().pid()), "GC.run")
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader(UTF_8).readAllAsString();
    if (process.waitFor() != 0) {
      throw new TidemarkException("jcmd cannot collect garbage in %s: %s".formatted(name, output));
    }
    return (long) readMetric("jvm_memory_used_bytes{area=\"heap\"}");
  }

  private ProcessHandle getHandle() {
    return cluster.findHandle(name).orElseThrow(() -> new TidemarkException(name + " has exited"));
  }
}
