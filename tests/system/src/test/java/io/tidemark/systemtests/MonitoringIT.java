package io.tidemark.systemtests;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.launcher.process.Programs;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks the status page's HTTP responses, and the shipped alert rules and dashboard against live
 * metrics.
 */
class MonitoringIT {
  private static final Path MONITORING_DIRECTORY = Path.of("../..", "deploy", "monitoring");
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /**
   * These exist only with TLS, an adapter or a standby, during a stall under load, or after an
   * error or a move.
   */
  private static final Set<String> CONDITIONAL_METRICS =
      Set.of(
          "tidemark_tls_certificate_expiry_timestamp_seconds",
          "tidemark_task_backlog_remaining_seconds",
          "tidemark_task_source_log_remaining_seconds",
          "tidemark_task_restart_timestamp_seconds",
          "tidemark_standby_state",
          "tidemark_standby_lag_seconds",
          "tidemark_standby_delay_seconds",
          "tidemark_standby_blocked",
          "tidemark_node_kv_errors_total",
          "tidemark_rpc_relayed_links",
          "tidemark_node_moves_total");

  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(options -> options.setProcessCount(ProcessRole.COMPACTOR, 1));

  @AutoClose final HttpClient http = HttpClient.newHttpClient();
  @TempDir Path directory;

  @BeforeAll
  static void startAndPauseTask() {
    Cli cli = fixture.getCli();
    cli.run("kv", "put", "key", "value").assertSuccess();
    cli.run("task", "start", "payments", "--storage=" + fixture.getCluster().getStorageUrl())
        .assertSuccess();
    cli.run("task", "wait", "payments", "--until=now").assertSuccess();
    cli.run("task", "pause", "payments").assertSuccess();
  }

  @Test
  void pageIsReadOnlyAndForbidsExternalResources() throws Exception {
    assertThat(
            sendRequest("GET", getPageUri("/"))
                .headers()
                .firstValue("Content-Security-Policy")
                .orElseThrow())
        .startsWith("default-src 'none'");
    assertThat(sendRequest("POST", getPageUri("/")).statusCode()).isEqualTo(HTTP_BAD_METHOD);
    assertThat(sendRequest("GET", getPageUri("/StatusPage.class")).statusCode())
        .isEqualTo(HTTP_NOT_FOUND);
  }

  @Test
  void alertRulesPassTheirTests() throws Exception {
    assumeInstalled("promtool");

    assertThat(
            runProgram(List.of("promtool", "check", "config", "--syntax-only", "prometheus.yml")))
        .contains("SUCCESS");
    assertThat(
            runProgram(
                List.of("promtool", "test", "rules", "alerts_test.yml", "lag_alert_test.yml")))
        .contains("SUCCESS");
  }

  @Test
  void exportsTheVerifiedAndTheEarliestTime() {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(scrapeMetricNames())
                    .contains(
                        "tidemark_task_verified_timestamp_seconds",
                        "tidemark_task_earliest_timestamp_seconds"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"alerts.yml", "dashboard.json"})
  void refersOnlyToExportedMetrics(String fileName) throws IOException {
    List<String> referencedNames =
        Pattern.compile("(tidemark|jvm|process)_\\w+")
            .matcher(Files.readString(MONITORING_DIRECTORY.resolve(fileName)))
            .results()
            .map(MatchResult::group)
            .filter(name -> !CONDITIONAL_METRICS.contains(name))
            .toList();

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(referencedNames).isNotEmpty().isSubsetOf(scrapeMetricNames()));
  }

  private Set<String> scrapeMetricNames() throws IOException, InterruptedException {
    Set<String> names = new HashSet<>();
    for (ProcessSpec process : fixture.getCluster().listProcesses()) {
      if (process.role() != ProcessRole.OBJECT_STORE) {
        sendRequest("GET", URI.create("http://" + process.getHttpAddress() + "/metrics"))
            .body()
            .lines()
            .forEach(line -> names.add(line.split("[ {]")[0]));
      }
    }
    return names;
  }

  private HttpResponse<String> sendRequest(String method, URI uri)
      throws IOException, InterruptedException {
    return http.send(
        HttpRequest.newBuilder(uri)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .timeout(TIMEOUT)
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static URI getPageUri(String path) {
    return URI.create(
        "http://" + fixture.getCluster().getProcess("coordinator-1").getHttpAddress() + path);
  }

  private String runProgram(List<String> command) throws IOException, InterruptedException {
    Path outputFile = directory.resolve("output");
    Process process =
        new ProcessBuilder(command)
            .directory(MONITORING_DIRECTORY.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      process.waitFor(TIMEOUT);
    } finally {
      process.destroyForcibly();
    }
    String output = Files.readString(outputFile);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private static void assumeInstalled(String program) {
    assumeTrue(Programs.isInstalled(program), program + " is not on PATH");
  }
}
