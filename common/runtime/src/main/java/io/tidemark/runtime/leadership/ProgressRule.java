package io.tidemark.runtime.leadership;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Decides whether a group leader, a placement leader or an owner hands off its leadership. It does
 * so if one of its duties has stalled, and a candidate passes the probe of that duty and of every
 * duty that the leader passes. That must hold in several rounds in a row, so a fault that affects
 * all candidates moves nothing, even if it delays requests at random.
 *
 * <p>The class has no threads, clock or I/O of its own. See journal/partial-failures.md.
 */
public final class ProgressRule {
  private static final int ROUND_COUNT = 3;

  /** A passed probe is fast, so it is cheaper evidence than one that times out on the leader. */
  private static final int CANDIDATE_PROBES_PER_ROUND = 3;

  /** A leader's view of its work. A duty is identified by its description. */
  public interface HealthChecks {
    /** Returns the duties whose pending work is overdue. */
    Set<String> listStalledChecks();

    /** Returns the error of each duty whose probe fails on the leader. */
    Map<String, String> probeLeader();

    /** Returns the duties whose probe fails on {@code candidate}, or empty if it cannot lead. */
    Optional<Set<String>> probeCandidate(String candidate);
  }

  /** {@code cause} names the duty and the leader's error. */
  public record Handoff(String successor, String cause) {}

  private ProgressRule() {}

  /** Returns the handoff to the first of {@code candidates} that qualifies. */
  public static Optional<Handoff> findHandoff(HealthChecks duties, List<String> candidates) {
    return candidates.stream()
        .flatMap(candidate -> compareWithCandidate(duties, candidate).stream())
        .findFirst();
  }

  private static Optional<Handoff> compareWithCandidate(HealthChecks duties, String candidate) {
    SortedSet<String> gainedChecks = new TreeSet<>(duties.listStalledChecks());
    Map<String, String> leaderErrors = Map.of();
    for (int round = 0; round < ROUND_COUNT && !gainedChecks.isEmpty(); round++) {
      Set<String> candidateFailures = new HashSet<>();
      for (int probe = 0; probe < CANDIDATE_PROBES_PER_ROUND; probe++) {
        Optional<Set<String>> failures = duties.probeCandidate(candidate);
        failures.ifPresent(candidateFailures::addAll);
        gainedChecks.removeAll(candidateFailures);
        if (failures.isEmpty() || gainedChecks.isEmpty()) {
          return Optional.empty();
        }
      }
      // The leader is probed second, so that the end of a shared fault is no difference.
      leaderErrors = duties.probeLeader();
      if (!leaderErrors.keySet().containsAll(candidateFailures)) {
        return Optional.empty();
      }
      gainedChecks.retainAll(leaderErrors.keySet());
      // Work that has completed during the probes, as under random errors, is no longer stalled.
      gainedChecks.retainAll(duties.listStalledChecks());
    }
    if (gainedChecks.isEmpty()) {
      return Optional.empty();
    }
    String duty = gainedChecks.first();
    return Optional.of(
        new Handoff(candidate, "it cannot %s: %s".formatted(duty, leaderErrors.get(duty))));
  }
}
