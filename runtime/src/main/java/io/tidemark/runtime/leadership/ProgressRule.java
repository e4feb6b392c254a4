package io.tidemark.runtime.leadership;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether a group leader, a placement leader or an owner hands off its leadership. It does
 * so if one of its duties has stalled, and a candidate passes the probe of that duty and of every
 * duty that the leader passes. A fault that affects all candidates therefore moves nothing.
 *
 * <p>The class has no threads, clock or I/O of its own. See journal/partial-failures.md.
 */
public final class ProgressRule {
  /** A leader's view of its work. A duty is identified by its description. */
  public interface Duties {
    /** Returns the duties whose pending work is overdue. */
    Set<String> listStalledDuties();

    /** Returns the error of each duty whose probe fails on the leader. */
    Map<String, String> probeLeader();

    /** Returns the duties whose probe fails on {@code candidate}, or empty if it cannot lead. */
    Optional<Set<String>> probeCandidate(String candidate);
  }

  /** {@code cause} names the duty and the leader's error. */
  public record Handoff(String successor, String cause) {}

  private ProgressRule() {}

  /** Returns the handoff to the first of {@code candidates} that qualifies. */
  public static Optional<Handoff> findHandoff(Duties duties, List<String> candidates) {
    // The leader is probed after a candidate, so that the end of a shared fault is no difference.
    for (String candidate : candidates) {
      Set<String> stalledDuties = duties.listStalledDuties();
      Optional<String> cause =
          stalledDuties.isEmpty()
              ? Optional.empty()
              : duties
                  .probeCandidate(candidate)
                  .filter(failedDuties -> !failedDuties.containsAll(stalledDuties))
                  .flatMap(failedDuties -> findGainedDuty(duties, failedDuties));
      if (cause.isPresent()) {
        return Optional.of(new Handoff(candidate, cause.get()));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findGainedDuty(Duties duties, Set<String> candidateFailures) {
    Map<String, String> leaderErrors = duties.probeLeader();
    if (!leaderErrors.keySet().containsAll(candidateFailures)) {
      return Optional.empty();
    }
    // Work that has completed during the probes, as under random errors, is no longer stalled.
    return duties.listStalledDuties().stream()
        .filter(duty -> leaderErrors.containsKey(duty) && !candidateFailures.contains(duty))
        .sorted()
        .findFirst()
        .map(duty -> "it cannot %s: %s".formatted(duty, leaderErrors.get(duty)));
  }
}
