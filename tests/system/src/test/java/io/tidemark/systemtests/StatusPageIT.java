package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.Key;
import io.tidemark.api.TaskName;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.systemtests.fixture.Browser;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Reads the status page of a cluster with eight tasks in a browser, healthy and during outages. */
class StatusPageIT {
  private static final String PAYMENTS = "[aria-label=payments] ";
  private static final String INFREQUENT = "[aria-label=infrequent] ";
  private static final String SUSPENDED = "[aria-label=suspended] ";
  private static final List<String> SUSPENDED_RANGES =
      List.of("<img src=x onerror=alert(1)>..=", "a/7..a/8");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static Browser browser;
  @AutoClose static TaskFaultFixture fixture;

  private final List<String> pausedProcesses = new ArrayList<>();

  @BeforeAll
  static void startTasks() {
    browser = new Browser();
    fixture =
        new TaskFaultFixture(
            directory,
            new ClusterOptions()
                .setRegionCount(6)
                .addConfigOverrides(Map.of("maintenance.compaction_interval", "20s"))
                // No flush asks about a younger lock, as if its primary were unreachable.
                .addConfigOverrides(Map.of("store.lock_push_age", "15s")),
            /* compactorCount= */ 1);
    for (String name : List.of("payments", "a", "b", "c", "d", "e")) {
      var _ = fixture.startTask(new TaskName(name), Duration.ofSeconds(2));
    }
    var _ = fixture.startTask(new TaskName("infrequent"), Duration.ofSeconds(60));
    Cli cli = Cli.forCluster(fixture.cluster);
    cli.run(
            "task",
            "start",
            "suspended",
            "--storage=" + fixture.cluster.getStorageUrl(),
            "--range=" + SUSPENDED_RANGES.getFirst(),
            "--range=" + SUSPENDED_RANGES.getLast())
        .assertSuccess();
    for (String name : List.of("infrequent", "suspended")) {
      var _ = fixture.tasks.waitForCheckpoint(new TaskName(name), OptionalLong.empty(), TIMEOUT);
    }
    cli.run("task", "pause", "suspended").assertSuccess();
    browser.openPage("http://" + fixture.cluster.getProcess("coordinator-1").getHttpAddress());
  }

  /** The page is never reloaded, so this also checks its recovery from the previous outage. */
  @BeforeEach
  void waitUntilHealthy() {
    waitUntilAsserted(
        () -> {
          assertThat(browser.readTexts("#errors p")).isEmpty();
          assertThat(browser.readTexts("#overview .badge.normal")).hasSize(7);
        });
  }

  @AfterEach
  void resumeProcesses() {
    pausedProcesses.forEach(fixture.cluster::resumeProcess);
  }

  @Test
  void listsTheWorstTaskFirstWithItsExactRangesAsText() {
    waitUntilAsserted(
        () -> {
          assertThat(browser.readTexts("#overview a")).hasSize(8).startsWith("suspended");
          assertThat(browser.readTexts(SUSPENDED + ".blocker .key")).isEqualTo(SUSPENDED_RANGES);
        });
    assertThat(browser.runScript("return document.images.length")).isEqualTo(0L);
  }

  @Test
  void showsHealthyTaskLegiblyOnPhone() {
    waitForText(PAYMENTS + "[data-key=Owner]", "coordinator-\\d, epoch \\d+");
    waitForText(PAYMENTS + "[data-key='Verified up to'] time", "^20.*Z$");
    waitForText(PAYMENTS + "td", "^node-");
    waitForText(INFREQUENT + ".legend .normal", "up to 63.0 s");
    waitForText(PAYMENTS + ".chart:has(polyline)", "UTC");
    browser.clickElement(PAYMENTS + "summary");

    waitForText(PAYMENTS + "details .key", "all keys");
    assertThat(browser.readTexts(INFREQUENT + ".strip :is(.warning, .critical)")).isEmpty();
    assertThat(browser.runScript("return document.documentElement.scrollWidth"))
        .isEqualTo(Browser.VIEWPORT_WIDTH);
    assertThat(
            evaluateNumber(
                "document.querySelector('.lag-axis span').getBoundingClientRect().height"))
        .isGreaterThanOrEqualTo(12);
  }

  @Test
  void showsWindowBoundsThatExportAccepts() {
    List<String> bounds =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> browser.readTexts(PAYMENTS + "[data-key='Restorable window'] time"),
                texts -> texts.size() == 2);

    for (String bound : bounds) {
      Cli.forCluster(fixture.cluster)
          .run(
              "export",
              "--storage=" + fixture.cluster.getStorageUrl(),
              "--task=payments",
              "--to=" + bound)
          .assertSuccess();
    }
  }

  @Test
  void keepsTheSelectedCheckpointWhileTheRestUpdates() {
    browser.clickElement(PAYMENTS + "[data-key='Restorable window'] dd > time");
    String selectionScript = "return getSelection().toString()";
    String chartScript = "return document.querySelector('polyline').getAttribute('points')";
    Object selection = browser.runScript(selectionScript);

    for (int refreshIndex = 0; refreshIndex < 2; refreshIndex++) {
      Object points = browser.runScript(chartScript);
      waitUntilAsserted(() -> assertThat(browser.runScript(chartScript)).isNotEqualTo(points));
    }

    assertThat(browser.runScript(selectionScript)).isEqualTo(selection).asString().endsWith("Z");
  }

  @Test
  void namesUnreadableStorage() {
    pauseProcesses("object-store-1");

    assertTimelyResponse();
    waitForText("#errors", "Backup storage s3://\\S+ is unreadable .* 8 of 8 tasks");
    waitForText(PAYMENTS + ".badge", "^stalled$");
    waitForText(SUSPENDED + "[data-key='Restorable window'] dd", "^unknown");
    assertThat(browser.readTexts(".badge")).doesNotContain("running");

    pauseProcesses("metadata-1");

    waitForText(SUSPENDED + "[data-key='Restorable window'] dd", "unknown: storage is unreadable");
    assertTimelyResponse();
  }

  @Test
  void namesUnreachableMetadataServers() {
    pauseProcesses("metadata-1");

    assertTimelyResponse();
    waitForText("#errors", "metadata servers \\(ZooKeeper\\) are unreachable");
    assertThat(browser.readTexts("#overview .badge")).containsOnly("stalled", "paused");
    assertTimelyResponse();
  }

  @Test
  void namesLostQuorumAndOnlyTheUnreachableNodes() {
    pauseProcesses("node-2", "node-3");

    waitForText(PAYMENTS + ".blocker", "lost its quorum.* 2 of 3 nodes \\(node-2, node-3\\)");
    waitForText(PAYMENTS + ".next-step", "Start the unreachable nodes");
    waitUntilAsserted(
        () ->
            assertThat(browser.readTexts(PAYMENTS))
                .singleElement()
                .asString()
                .doesNotContain("node-1"));
  }

  @Test
  void namesLockAndItsNode() throws Exception {
    fixture.abandonLock(Key.ofUtf8("a/50"), Duration.ofSeconds(15));

    waitForText(
        PAYMENTS + "[data-key='Blocked by']",
        "lock on node-\\d.*a/2a+\\.\\.a/5+.*Next step: Restore the quorum");
  }

  @Test
  void showsTheSampleAgeWhenTheCoordinatorDoesNotAnswer() {
    pauseProcesses("coordinator-1");

    waitForText("#errors", "This coordinator does not answer");
    waitForText("#source", "sampled ([5-9]|\\d\\d+)\\.\\d s ago");
    assertThat(browser.readTexts(".badge")).isNotEmpty().allMatch(text -> text.startsWith("was "));
  }

  private void pauseProcesses(String... names) {
    for (String name : names) {
      fixture.cluster.pauseProcess(name);
      pausedProcesses.add(name);
    }
  }

  private static void assertTimelyResponse() {
    assertThat(
            evaluateNumber(
                "fetch('status.json', {signal: AbortSignal.timeout(2000)}).then(response => response.status)"))
        .isEqualTo(200);
  }

  private static double evaluateNumber(String expression) {
    return ((Number) browser.runScript("return " + expression)).doubleValue();
  }

  private static void waitForText(String selector, String pattern) {
    waitUntilAsserted(
        () ->
            assertThat(browser.readTexts(selector))
                .as(selector)
                .anySatisfy(text -> assertThat(text).containsPattern(pattern)));
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    await().atMost(TIMEOUT).untilAsserted(assertion);
  }
}
