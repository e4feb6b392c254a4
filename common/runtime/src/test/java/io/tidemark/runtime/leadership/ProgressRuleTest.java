package io.tidemark.runtime.leadership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.tidemark.runtime.leadership.ProgressRule.Handoff;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ProgressRuleTest implements ProgressRule.HealthChecks {
  private final Set<String> stalledChecks = new HashSet<>(Set.of("write"));
  private final Set<String> leaderFailures = new HashSet<>(Set.of("write"));
  private final Map<String, Set<String>> failuresByCandidate = new HashMap<>();
  private Runnable probeListener = () -> {};

  @Override
  public Set<String> listStalledChecks() {
    return Set.copyOf(stalledChecks);
  }

  @Override
  public Map<String, String> probeLeader() {
    return Maps.toMap(leaderFailures, _ -> "timed out");
  }

  @Override
  public Optional<Set<String>> probeCandidate(String candidate) {
    probeListener.run();
    return Optional.ofNullable(failuresByCandidate.get(candidate));
  }

  @Test
  void skipsCandidatesThatAreSilentOrShareTheFault() {
    failuresByCandidate.putAll(Map.of("b", Set.of("write"), "c", Set.of()));
    assertThat(findHandoff()).contains(new Handoff("c", "it cannot write: timed out"));
  }

  @Test
  void keepsTheLeaderIfTheCandidateWouldStallAnotherDuty() {
    failuresByCandidate.put("a", Set.of("read"));
    assertThat(findHandoff()).isEmpty();
    leaderFailures.add("read");
    assertThat(findHandoff()).map(Handoff::successor).contains("a");
  }

  /** Expected to fail: a probe of one byte can pass where every segment fails. */
  @Test
  void knownIssueLeaderWhoseProbePassesKeepsAStalledDuty() {
    failuresByCandidate.put("a", Set.of());
    leaderFailures.clear();

    assertThatThrownBy(() -> assertThat(findHandoff()).isPresent())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but it was empty");
  }

  @Test
  void keepsTheLeaderIfASharedFaultEndsDuringTheProbes() {
    failuresByCandidate.put("a", Set.of());
    probeListener = leaderFailures::clear;
    assertThat(findHandoff()).isEmpty();
  }

  @Test
  void keepsTheLeaderIfItsWorkCompletesDespiteAFailedProbe() {
    failuresByCandidate.put("a", Set.of());
    probeListener = stalledChecks::clear;
    assertThat(findHandoff()).isEmpty();
  }

  @Test
  void keepsTheLeaderForAnHourOfHeavyTailedLatencyOnAllCandidates() {
    var storage = new SlowStorage();
    int handoffCount = 0;
    for (; storage.nowSeconds < 3600; storage.nowSeconds += 0.5) {
      handoffCount += ProgressRule.findHandoff(storage, List.of("a", "b")).isPresent() ? 1 : 0;
    }
    assertThat(storage.probeCount).isGreaterThan(500);
    assertThat(handoffCount).isZero();
  }

  /** Serial writes and probes in simulated time. A third of all requests take from 1.5 to 6 s. */
  private static final class SlowStorage implements ProgressRule.HealthChecks {
    private static final double TIMEOUT_SECONDS = 1.5;

    private final Random random = new Random(1);
    private double writeStartSeconds;
    private double writeEndSeconds;
    double nowSeconds;
    int probeCount;

    @Override
    public Set<String> listStalledChecks() {
      while (writeEndSeconds <= nowSeconds) {
        writeStartSeconds = writeEndSeconds;
        writeEndSeconds += drawLatency();
      }
      return nowSeconds - writeStartSeconds > TIMEOUT_SECONDS ? Set.of("write") : Set.of();
    }

    @Override
    public Map<String, String> probeLeader() {
      return Maps.toMap(runProbe(), _ -> "timed out");
    }

    @Override
    public Optional<Set<String>> probeCandidate(String candidate) {
      return Optional.of(runProbe());
    }

    private Set<String> runProbe() {
      double latency = drawLatency();
      probeCount++;
      nowSeconds += Math.min(latency, TIMEOUT_SECONDS);
      return latency > TIMEOUT_SECONDS ? Set.of("write") : Set.of();
    }

    private double drawLatency() {
      return random.nextInt(3) == 0
          ? random.nextDouble(TIMEOUT_SECONDS, 6)
          : random.nextDouble(0.5);
    }
  }

  private Optional<Handoff> findHandoff() {
    return ProgressRule.findHandoff(this, List.of("a", "b", "c"));
  }
}
