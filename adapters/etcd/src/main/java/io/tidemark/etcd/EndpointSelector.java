package io.tidemark.etcd;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the endpoints of different clusters apart. It queries all endpoints at first, and whenever
 * one has an identity that the {@link SelectedCluster} does not explain. Thread-safe.
 */
final class EndpointSelector {
  private static final Logger logger = LoggerFactory.getLogger(EndpointSelector.class);

  private final List<MemberChannel> members;
  private final boolean acceptsProxy;
  private volatile @Nullable SelectedCluster selected;

  EndpointSelector(List<MemberChannel> members, boolean acceptsProxy) {
    this.members = members;
    this.acceptsProxy = acceptsProxy;
  }

  boolean acceptsProxy() {
    return acceptsProxy;
  }

  /**
   * Throws unless {@code identity} belongs to the cluster that is selected for {@code expectedId}.
   */
  void checkMember(MemberIdentity identity, OptionalLong expectedId) {
    SelectedCluster cluster = selected;
    if (cluster != null
        && cluster.satisfiesExpectation(expectedId)
        && cluster.containsMember(identity)) {
      return;
    }
    cluster = selectCluster(expectedId);
    if (!cluster.containsMember(identity)) {
      throw new UnavailableException(
          "the endpoint %s, and is no member of the cluster of etcd with the ID %x"
              .formatted(identity, cluster.clusterId()));
    }
  }

  /** Queries all endpoints in parallel, and applies {@link SelectedCluster#select}. */
  SelectedCluster selectCluster(OptionalLong expectedId) {
    List<FutureTask<MemberIdentity>> queries =
        members.stream().map(member -> new FutureTask<>(member::readIdentity)).toList();
    queries.forEach(Thread::startVirtualThread);
    List<MemberIdentity> answers = new ArrayList<>();
    List<TidemarkException> failures = new ArrayList<>();
    for (FutureTask<MemberIdentity> query : queries) {
      try {
        answers.add(query.get());
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof TidemarkException failure)) {
          throw new IllegalStateException("cannot identify a member of etcd", e);
        }
        failures.add(failure);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new UnavailableException("interrupted while identifying the members of etcd", e);
      }
    }
    if (answers.isEmpty()) {
      throw failures.stream()
          .filter(InvalidInputException.class::isInstance)
          .findFirst()
          .orElse(failures.getFirst());
    }
    SelectedCluster cluster =
        SelectedCluster.select(answers, members.size(), expectedId, acceptsProxy);
    SelectedCluster previous = selected;
    if (previous == null || !previous.strays().equals(cluster.strays())) {
      cluster.describeStrays().forEach(stray -> logger.warn("In etcd's URL, {}", stray));
    }
    selected = cluster;
    return cluster;
  }
}
