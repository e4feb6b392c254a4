package io.tidemark.runtime.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.tidemark.runtime.leadership.ProgressRule.Handoff;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ProgressRuleTest implements ProgressRule.Duties {
  private final Set<String> stalledDuties = new HashSet<>(Set.of("write"));
  private final Set<String> leaderFailures = new HashSet<>(Set.of("write"));
  private final Map<String, Set<String>> failuresByCandidate = new HashMap<>();
  private Runnable probeListener = () -> {};

  @Override
  public Set<String> listStalledDuties() {
    return Set.copyOf(stalledDuties);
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

  @Test
  void keepsTheLeaderIfASharedFaultEndsDuringTheProbes() {
    failuresByCandidate.put("a", Set.of());
    probeListener = leaderFailures::clear;
    assertThat(findHandoff()).isEmpty();
  }

  @Test
  void keepsTheLeaderIfItsWorkCompletesDespiteAFailedProbe() {
    failuresByCandidate.put("a", Set.of());
    probeListener = stalledDuties::clear;
    assertThat(findHandoff()).isEmpty();
  }

  private Optional<Handoff> findHandoff() {
    return ProgressRule.findHandoff(this, List.of("a", "b", "c"));
  }
}
