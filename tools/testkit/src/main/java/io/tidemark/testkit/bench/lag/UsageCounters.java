package io.tidemark.testkit.bench.lag;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.tidemark.api.TidemarkException;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.runtime.text.Durations;
import io.tidemark.testkit.bench.MetricsScraper;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A reading of a local cluster's cumulative counters.
 *
 * @param agentSamples each Prometheus sample of the agents, summed over the nodes
 */
record UsageCounters(
    long readNanos,
    Map<String, Double> cpuSecondsByRole,
    Map<String, Double> agentSamples,
    double checkpointPutCount) {
  private static final String AGENT_PREFIX = "tidemark_agent_";
  private static final Pattern STAGE_SUM =
      Pattern.compile("flush_stage_seconds_sum(\\{stage=\"(.*)\"})");

  static UsageCounters readCounters(LocalCluster cluster) {
    Map<String, Double> cpuSeconds = new TreeMap<>();
    cpuSeconds.put("client", getCpuSeconds(ProcessHandle.current()));
    for (ProcessSpec process : cluster.listProcesses()) {
      ProcessHandle handle =
          cluster
              .findHandle(process.name())
              .orElseThrow(() -> new TidemarkException(process.name() + " has exited"));
      cpuSeconds.merge(process.role().toString(), getCpuSeconds(handle), Double::sum);
    }
    return new UsageCounters(
        System.nanoTime(),
        cpuSeconds,
        MetricsScraper.sumSamples(cluster, cluster.listProcesses(ProcessRole.NODE), AGENT_PREFIX),
        MetricsScraper.sumSamples(
                cluster,
                cluster.listProcesses(ProcessRole.COORDINATOR),
                "tidemark_coordinator_checkpoint_writes_total")
            .values()
            .stream()
            .mapToDouble(Double::doubleValue)
            .sum());
  }

  ResourceUsage computeUsageSince(UsageCounters start, Duration flushInterval, int nodeCount) {
    double elapsedNanos = (double) (readNanos - start.readNanos);
    double flushCount = nodeCount * elapsedNanos / flushInterval.toNanos();
    Map<String, Double> samples = subtractValues(agentSamples, start.agentSamples);
    double putCount = getSample(samples, "log_puts_total");
    return new ResourceUsage(
        Maps.transformValues(
            subtractValues(cpuSecondsByRole, start.cpuSecondsByRole),
            seconds -> seconds * 1e9 / elapsedNanos),
        putCount * 1e9 / elapsedNanos,
        (checkpointPutCount - start.checkpointPutCount) * 1e9 / elapsedNanos,
        putCount / flushCount,
        getSample(samples, "segment_bytes_total") / flushCount,
        computeStageMeans(samples),
        ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
  }

  private static Map<String, Double> computeStageMeans(Map<String, Double> samples) {
    Map<String, Double> means = new TreeMap<>();
    samples.forEach(
        (name, seconds) -> {
          Matcher matcher = STAGE_SUM.matcher(name);
          if (matcher.matches() && seconds > 0) {
            double count = getSample(samples, "flush_stage_seconds_count" + matcher.group(1));
            means.put(matcher.group(2), seconds / count);
          }
        });
    return means;
  }

  private static double getSample(Map<String, Double> samples, String name) {
    return requireNonNull(samples.get(name), "no node exports " + AGENT_PREFIX + name);
  }

  private static Map<String, Double> subtractValues(
      Map<String, Double> end, Map<String, Double> start) {
    Map<String, Double> differences = new TreeMap<>(end);
    differences.replaceAll((name, value) -> value - start.getOrDefault(name, 0.0));
    return differences;
  }

  private static double getCpuSeconds(ProcessHandle process) {
    return Durations.toSeconds(process.info().totalCpuDuration().orElseThrow());
  }
}
