package io.tidemark.cli.chaos;

import static java.util.stream.Collectors.joining;

import io.tidemark.api.TidemarkException;
import io.tidemark.cli.bench.WorkingDirectoryOption;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ConfigSettingOption;
import io.tidemark.cli.workload.SeedOption;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.registry.task.TaskDestinations;
import io.tidemark.testkit.chaos.ChaosOptions;
import io.tidemark.testkit.chaos.ChaosResult;
import io.tidemark.testkit.chaos.ChaosRun;
import io.tidemark.testkit.chaos.RoundScript;
import io.tidemark.testkit.fault.FaultKind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code chaos}. */
@Command(
    name = "chaos",
    description = {
      "Check the guarantees on a new local cluster under load, churn and random faults.",
      "Records every transaction, storage write and task command, then checks each publish against the objects that existed at that moment. Exits with status 1 on a violation."
    },
    footer = {
      "  tidemark chaos --duration 10m --seed 7",
      "  tidemark chaos --faults pause,storage-late-writes --directory ./run",
      "  tidemark chaos --round hung-disk:metadata-leader:20s --round power-cut:node-2:5s"
    })
public final class ChaosCommand extends BaseCommand {
  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "How long to inject faults. Default: 5m.")
  private Duration duration = Duration.ofMinutes(5);

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description =
          "Default: all of ${COMPLETION-CANDIDATES}. The clock faults need faketime, the faults that limit a resource need prlimit, and power cuts and hung disks need gcc.")
  private List<FaultKind> faultKinds = List.of(FaultKind.values());

  @Option(
      names = "--round",
      paramLabel = "KIND:TARGET:DURATION",
      description =
          "Inject this fault instead of random ones. Repeatable; join simultaneous faults with +. TARGET is a process, or ROLE-leader or ROLE-standby of metadata, placement or coordinator.")
  private List<String> rounds = List.of();

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Storage nodes. Default: ${DEFAULT-VALUE}.")
  private int nodeCount = 5;

  @Option(
      names = "--metadata-servers",
      paramLabel = "N",
      description = "Metadata servers. Default: ${DEFAULT-VALUE}.")
  private int metadataCount = 3;

  @Option(
      names = "--regions",
      paramLabel = "N",
      description = "Initial regions. Default: ${DEFAULT-VALUE}.")
  private int regionCount = 1000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Writes per second. Default: ${DEFAULT-VALUE}.")
  private int writesPerSecond = 1000;

  @Option(
      names = "--churn-per-minute",
      paramLabel = "N",
      description = "Splits, merges and moves per minute. Default: ${DEFAULT-VALUE}.")
  private int churnPerMinute = 600;

  @Option(names = "--encrypt", description = "Encrypt the backups.")
  private boolean encrypted;

  @Option(
      names = "--standby",
      description =
          "Also run a standby in a second cluster, with random faults of its own, and promote it at the end.")
  private boolean hasStandby;

  @Option(
      names = "--destinations",
      paramLabel = "N",
      description =
          "Destinations of each task, up to 3. With several, each storage-* fault acts on one of them. Default: ${DEFAULT-VALUE}.")
  private int destinationCount = 1;

  @Option(names = "--tls", description = "Use mutual TLS.")
  private boolean tls;

  @Mixin private SeedOption seed;
  @Mixin private ConfigSettingOption overrides;
  @Mixin private WorkingDirectoryOption workingDirectory;

  @Override
  protected void execute() throws IOException, InterruptedException {
    if (destinationCount < 1 || destinationCount > TaskDestinations.MAX_COUNT) {
      throw createUsageError(
          "--destinations must be from 1 to %d: %d"
              .formatted(TaskDestinations.MAX_COUNT, destinationCount));
    }
    if (destinationCount > 1 && hasStandby) {
      throw createUsageError("--standby needs --destinations 1");
    }
    printProgress("Seed: " + seed.getSeed());
    var _ = workingDirectory.runInDirectory(directory -> reportResult(runFaults(directory)));
    printProgress("No violation.");
  }

  /** Throws on a violation, so that the logs are kept. */
  private ChaosResult reportResult(ChaosResult result) {
    printResult(
        result,
        "%s%n%s%nChecks: %s"
            .formatted(
                result.ledger().formatSummary(),
                result.churn().formatSummary(),
                result.checkCounts()));
    if (!result.violations().isEmpty()) {
      throw new TidemarkException(
          result.violations().stream()
              .map(violation -> violation.guarantee() + ": " + violation.description())
              .collect(joining("\n", "guarantees were violated:\n", "")));
    }
    return result;
  }

  private ClusterOptions createClusterOptions() {
    return new ClusterOptions()
        .setLightweight(true)
        .setNodeCount(nodeCount)
        .setProcessCount(ProcessRole.METADATA, metadataCount)
        .setTls(tls)
        .setRegionCount(regionCount)
        .addConfigOverrides(ChaosOptions.SCALED_DOWN_CONFIG)
        .addConfigOverrides(overrides.getOverrides());
  }

  private ChaosResult runFaults(Path directory) throws IOException, InterruptedException {
    var options =
        new ChaosOptions(
            directory,
            createClusterOptions(),
            hasStandby ? createClusterOptions() : null,
            writesPerSecond,
            churnPerMinute,
            faultKinds,
            rounds.stream().map(RoundScript::parseScript).toList(),
            encrypted,
            destinationCount,
            duration,
            seed.getSeed());
    return new ChaosRun(options, this::printProgress).runAndCheck();
  }
}
