package io.tidemark.systemtests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.testkit.checker.Guarantee;
import io.tidemark.testkit.fault.FaultKind;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Locale;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Short fault runs through the {@code chaos} command. */
class ChaosIT {
  @ParameterizedTest
  @EnumSource
  void keepsEveryGuaranteeUnderFaults(
      FaultKind.Layer layer, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    String kinds =
        Arrays.stream(FaultKind.values())
            .filter(kind -> kind.getLayer() == layer)
            .map(FaultKind::toString)
            .collect(joining(","));
    JsonNode result =
        Cli.create()
            .run(
                "chaos",
                "--seed=1",
                "--duration=1m",
                "--nodes=3",
                "--rate=200",
                "--churn-per-minute=200",
                "--encrypt",
                "--faults=" + kinds,
                "--directory=" + directory,
                "--json")
            .readJson();

    assertThat(result.get("violations")).isEmpty();
    assertThat(result.get("rounds")).hasSizeGreaterThan(1);
    // These runs have no standby.
    assertThat(result.get("check_counts").propertyNames())
        .map(name -> Guarantee.valueOf(name.toUpperCase(Locale.ROOT)))
        .containsExactlyInAnyOrderElementsOf(
            EnumSet.complementOf(EnumSet.of(Guarantee.EXACT_STANDBY)));
  }
}
