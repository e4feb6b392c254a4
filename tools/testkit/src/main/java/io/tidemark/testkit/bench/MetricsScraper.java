package io.tidemark.testkit.bench;

import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessSpec;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads the Prometheus endpoints of server processes. */
public final class MetricsScraper {

  private MetricsScraper() {}

  /** Sums each sample that starts with {@code prefix}, keyed by the rest of its name and labels. */
  public static Map<String, Double> sumSamples(
      LocalCluster cluster, List<ProcessSpec> processes, String prefix) {
    return processes.parallelStream()
        .flatMap(process -> cluster.readMetrics(process.name()).stream())
        .filter(line -> line.startsWith(prefix))
        .collect(
            Collectors.toMap(
                line -> line.substring(prefix.length(), line.lastIndexOf(' ')),
                line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))),
                Double::sum));
  }
}
