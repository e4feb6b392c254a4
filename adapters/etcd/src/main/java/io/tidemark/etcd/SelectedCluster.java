package io.tidemark.etcd;

import static java.util.stream.Collectors.joining;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The one cluster that a URL stands for, chosen from the answers of its endpoints. It has no I/O.
 *
 * @param memberLists each list of members that an endpoint of this cluster has reported
 * @param strays the endpoints that answered and must not be used
 */
record SelectedCluster(long clusterId, Set<Set<Long>> memberLists, List<MemberIdentity> strays) {
  /** The answers of all endpoints identify no cluster yet. */
  static final class NoClusterException extends UnavailableException {
    NoClusterException(String message) {
      super(message);
    }
  }

  /**
   * Selects the cluster whose answers, or whose members that the URL names, are more than half of
   * {@code endpointCount}. A member that has formed a cluster of its own therefore never qualifies
   * while the others are unreachable, however many members it adds at other addresses.
   *
   * @param expectedId if empty, any stray endpoint is an error
   * @throws InvalidInputException if the URL must change
   * @throws NoClusterException if no cluster qualifies, or several do
   */
  static SelectedCluster select(
      List<MemberIdentity> answers,
      int endpointCount,
      OptionalLong expectedId,
      boolean acceptsProxy) {
    String description = answers.stream().map(MemberIdentity::toString).collect(joining(", "));
    List<MemberIdentity> usable =
        answers.stream().filter(answer -> acceptsProxy || !answer.isProxy()).toList();
    if (usable.size() < answers.size() && (expectedId.isEmpty() || usable.isEmpty())) {
      throw new InvalidInputException(
          "a backup cannot read etcd through a gRPC proxy, which hides a restart or a change of the member: %s; name the members in the URL"
              .formatted(description));
    }
    if (expectedId.isEmpty() && !isOneCluster(usable)) {
      throw new InvalidInputException(
          "the endpoints of the URL belong to different clusters of etcd: %s; remove the stray endpoints from the URL, or add them to the cluster again"
              .formatted(description));
    }
    List<MemberIdentity> candidates =
        usable.stream()
            .filter(answer -> answer.clusterId() == expectedId.orElse(answer.clusterId()))
            .toList();
    if (candidates.isEmpty()) {
      throw new NoClusterException(
          "no endpoint of etcd answers with the expected cluster ID %x: %s; if etcd was replaced, remove each task and start a new one"
              .formatted(expectedId.orElseThrow(), description));
    }
    Predicate<MemberIdentity> hasMajority =
        answer -> {
          long answerCount = candidates.stream().filter(answer::isInSameCluster).count();
          return 2 * Math.max(answerCount, countNamedMembers(answer, candidates)) > endpointCount;
        };
    List<MemberIdentity> selected = candidates.stream().filter(hasMajority).toList();
    if (selected.isEmpty() || !isOneCluster(selected)) {
      throw new NoClusterException(
          "no single cluster of etcd accounts for most of the URL's %d endpoints: %s; start the other members, or name only the current ones, by the addresses that they advertise"
              .formatted(endpointCount, description));
    }
    return new SelectedCluster(
        selected.getFirst().clusterId(),
        selected.stream().map(MemberIdentity::memberIds).collect(Collectors.toUnmodifiableSet()),
        answers.stream().filter(answer -> !selected.contains(answer)).toList());
  }

  /** Counts the members of {@code answer} that advertise an endpoint, or have answered at one. */
  private static long countNamedMembers(MemberIdentity answer, List<MemberIdentity> candidates) {
    return answer.memberIds().stream()
        .filter(
            id ->
                answer.namedMemberIds().contains(id)
                    || candidates.stream().anyMatch(other -> other.memberId() == id))
        .count();
  }

  private static boolean isOneCluster(List<MemberIdentity> answers) {
    return answers.stream().allMatch(answer -> answers.stream().allMatch(answer::isInSameCluster));
  }

  boolean containsMember(MemberIdentity identity) {
    return identity.clusterId() == clusterId && memberLists.contains(identity.memberIds());
  }

  /** Returns whether {@link #select} would give this result for {@code expectedId}. */
  boolean satisfiesExpectation(OptionalLong expectedId) {
    return expectedId.isEmpty() ? strays.isEmpty() : expectedId.getAsLong() == clusterId;
  }

  List<String> describeStrays() {
    return strays.stream()
        .map(
            stray ->
                "the endpoint %s, and is not used: it is no member of the cluster with the ID %x"
                    .formatted(stray, clusterId))
        .toList();
  }
}
