package io.tidemark.testkit.fault;

import com.google.common.collect.ImmutableListMultimap;
import io.tidemark.api.TidemarkException;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.launcher.tls.CertificateAuthority;
import io.tidemark.runtime.config.TlsConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Faults in which one process runs with wrong settings for {@code duration}. */
record ConfigFaults(LocalCluster cluster, Duration duration) {
  private static final Logger logger = LoggerFactory.getLogger(ConfigFaults.class);

  /** Legal values that are far from those of the other processes. */
  private static final ImmutableListMultimap<String, String> EXTREME_VALUES =
      ImmutableListMultimap.<String, String>builder()
          .putAll("store.history_window", "1s", "30d")
          .putAll("store.disk_reserve_bytes", "1000000000000000")
          .putAll("store.election_timeout", "100ms", "1m")
          .putAll("store.replacement_delay", "1s")
          .putAll("store.max_region_bytes", "65536")
          .putAll("store.snapshot_log_bytes", "65536")
          .putAll("store.batch_interval", "1ms", "1s")
          .putAll("store.lock_push_age", "1ms", "1h")
          .putAll("backup.combined_uploads", "false")
          .putAll("backup.stored_locks", "false")
          .putAll("backup.delta_reports", "false")
          .putAll("maintenance.compaction_interval", "1s")
          .putAll("maintenance.snapshot_interval", "1s")
          .build();

  void overrideSettings(String name, Random random) throws InterruptedException {
    Map<String, String> overrides = new LinkedHashMap<>();
    for (String key : EXTREME_VALUES.keySet()) {
      List<String> values = EXTREME_VALUES.get(key);
      if (random.nextBoolean()) {
        overrides.put(key, values.get(random.nextInt(values.size())));
      }
    }
    logger.info("Restarting {} with {}", name, overrides);
    runInstead(cluster.getProcess(name).withConfigOverrides(overrides));
  }

  /** Gives the process a certificate of another authority, and lets it trust only that one. */
  void replaceCertificate(String name) throws IOException, InterruptedException {
    ProcessSpec process = cluster.getProcess(name);
    TlsConfig files =
        CertificateAuthority.create(
                Files.createTempDirectory(cluster.getConfigFile().getParent(), "foreign-tls"),
                List.of(process.host()))
            .getFiles("node");
    runInstead(
        process.withConfigOverrides(
            Map.of(
                "tls.ca_file", files.caFile().toString(),
                "tls.certificate_file", files.certificateFile().toString(),
                "tls.key_file", files.keyFile().toString())));
  }

  /** Depending on its role and the size, the process exits or spends its time collecting. */
  void shrinkHeap(String name, Random random) throws InterruptedException {
    runInstead(
        cluster
            .getProcess(name)
            .withJvmOptions(List.of("-Xms8m", "-Xmx%dm".formatted(random.nextInt(12, 48)))));
  }

  private void runInstead(ProcessSpec replacement) throws InterruptedException {
    ProcessSpec original = cluster.getProcess(replacement.name());
    var processFaults = new ProcessFaults(cluster, duration);
    try {
      processFaults.restartProcess(replacement);
    } catch (TidemarkException e) {
      logger.info("{} has refused its settings: {}", replacement, e.getMessage());
    }
    new Leaders(cluster).promoteAndWait(replacement, duration);
    processFaults.restartProcess(original);
  }
}
