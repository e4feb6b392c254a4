package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.systemtests.fixture.Cli;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class AdvancerBenchmarkIT {
  @Test
  void printsItsFiguresAndChecksEveryCheckpoint() {
    JsonNode result =
        Cli.create()
            .run(
                "bench",
                "advancer",
                "--nodes=40",
                "--regions=4000",
                "--duration=4s",
                "--seed=1",
                "--json")
            .readJson();

    assertThat(result.get("checkpoints_exact").asBoolean()).isTrue();
    assertThat(List.of("region_reports_per_cpu_second", "rebuild_seconds", "heap_bytes"))
        .allSatisfy(field -> assertThat(result.get(field).asDouble()).isPositive());
  }
}
