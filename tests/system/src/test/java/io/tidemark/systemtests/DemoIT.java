package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.text.Json;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs the commands that bring their own cluster. */
class DemoIT {
  @Test
  void demoRestoresExactlyAndLeavesNoFiles(@TempDir Path directory) {
    Cli cli = Cli.create().withJvmOptions("-Djava.io.tmpdir=" + directory);

    JsonNode result = cli.run("demo", "--json").readJson();

    assertThat(result.get("restore_exact").booleanValue()).isTrue();
    assertThat(result.get("promotion_exact").booleanValue()).isTrue();
    assertThat(directory).isDirectoryNotContaining(Files::isDirectory);
  }

  @Test
  void lagBenchmarkReportsFiguresAndExactRestore() {
    CliResult run =
        Cli.create()
            .run(
                "bench",
                "lag",
                "--regions=100",
                "--rate=200",
                "--churn-per-minute=60",
                "--duration=10s",
                "--json");

    // The exit status also depends on throughput, which a loaded test machine does not guarantee.
    JsonNode result = Json.MAPPER.readTree(run.stdout());
    assertThat(result.path("restore_exact").asBoolean(false)).as("%s", run).isTrue();
    assertThat(
            List.of(
                "committed_writes_per_second",
                "lag_p50_seconds",
                "lag_p99_seconds",
                "lag_max_seconds"))
        .allMatch(name -> result.get(name).doubleValue() > 0);
  }
}
