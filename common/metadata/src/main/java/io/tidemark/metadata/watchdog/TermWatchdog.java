package io.tidemark.metadata.watchdog;

import com.google.common.base.Ticker;
import com.google.common.collect.Sets;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.prometheus.metrics.core.metrics.Counter;
import io.tidemark.api.proto.DutyProbeGrpc;
import io.tidemark.api.proto.ProbeDutiesRequest;
import io.tidemark.api.proto.ProbeDutiesResponse;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.leadership.ProgressRule;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.RpcErrors;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies {@link ProgressRule} to the terms of one elected server, and answers the probes of the
 * other candidates. Resigning needs no new connection, file or answer. Thread-safe.
 */
public final class TermWatchdog extends DutyProbeGrpc.DutyProbeImplBase {
  private static final Logger logger = LoggerFactory.getLogger(TermWatchdog.class);
  private static final String CONNECTION_CHECK = "open connections";
  private static final int MAX_CONCURRENT_PROBES = 8;

  /**
   * An overloaded leader can fail its probes, and so would each successor. Within this interval the
   * first leader is elected again, which ends the rotation.
   */
  private static final Duration MIN_RESIGNATION_INTERVAL = Duration.ofSeconds(30);

  private static final Counter RESIGNATIONS =
      Counter.builder()
          .name("tidemark_election_resignations_total")
          .help("Terms that this server ended because its work had stalled.")
          .register();

  private final MetadataClient metadata;
  private final MemberRole role;
  private final ChannelPool channels;
  private final Function<ProbeDutiesRequest, Map<String, String>> healthProbe;
  private final Duration callTimeout;
  private final Ticker ticker;
  private volatile long earliestResignationNanos;

  /**
   * {@code healthProbe} returns the error of each duty that this server cannot perform, within
   * {@code probeTimeout}.
   */
  public TermWatchdog(
      MetadataClient metadata,
      MemberRole role,
      ChannelPool channels,
      Function<ProbeDutiesRequest, Map<String, String>> healthProbe,
      Duration probeTimeout,
      Ticker ticker) {
    callTimeout = probeTimeout.multipliedBy(2);
    this.metadata = metadata;
    this.role = role;
    this.channels = channels;
    this.healthProbe = healthProbe;
    this.ticker = ticker;
    earliestResignationNanos = ticker.read();
  }

  @Override
  public void probeDuties(
      ProbeDutiesRequest request, StreamObserver<ProbeDutiesResponse> observer) {
    RpcErrors.sendResponse(
        observer, () -> ProbeDutiesResponse.newBuilder().putAllErrors(runProbes(request)).build());
  }

  /** Call periodically during {@code term}. It does I/O only while a duty is stalled. */
  public void checkProgress(
      Term term, Supplier<Set<String>> stalledChecks, ProbeDutiesRequest request) {
    Supplier<Set<String>> allStalledChecks =
        () -> Sets.union(stalledChecks.get(), probeConnections().keySet());
    if (ticker.read() - earliestResignationNanos < 0 || allStalledChecks.get().isEmpty()) {
      return;
    }
    List<String> standbys =
        metadata.getElection(role).readCandidateNames().stream().skip(1).toList();
    // Runs during the wait for silent standbys, so that a leader that is cut off resigns sooner.
    var earlyProbe = new FutureTask<>(() -> runProbes(request));
    Thread.startVirtualThread(earlyProbe);
    Map<String, Set<String>> answers = new ConcurrentHashMap<>();
    ConcurrentCalls.runAll(
        standbys,
        MAX_CONCURRENT_PROBES,
        standby -> callStandby(standby, request).ifPresent(failed -> answers.put(standby, failed)));
    // Every standby has a session, so if none answers, the leader is the one that is cut off.
    boolean isPartitioned = answers.isEmpty();
    Set<String> answeringStandbys = Set.copyOf(answers.keySet());
    var duties =
        new ProgressRule.HealthChecks() {
          @Override
          public Set<String> listStalledChecks() {
            return allStalledChecks.get();
          }

          @Override
          public Map<String, String> probeLeader() {
            return isPartitioned ? Futures.awaitResult(earlyProbe) : runProbes(request);
          }

          @Override
          public Optional<Set<String>> probeCandidate(String standby) {
            if (isPartitioned) {
              return Optional.of(Set.of());
            }
            return answeringStandbys.contains(standby)
                ? Optional.ofNullable(answers.remove(standby))
                    .or(() -> callStandby(standby, request))
                : Optional.empty();
          }
        };
    ProgressRule.findHandoff(duties, standbys).ifPresent(handoff -> resignTerm(term, handoff));
  }

  private void resignTerm(Term term, ProgressRule.Handoff handoff) {
    earliestResignationNanos = ticker.read() + MIN_RESIGNATION_INTERVAL.toNanos();
    term.resignLeadership();
    RESIGNATIONS.inc();
    logger.warn("Resigning in favor of {} because {}", handoff.successor(), handoff.cause());
  }

  private Optional<Set<String>> callStandby(String standby, ProbeDutiesRequest request) {
    try {
      return metadata
          .getMembership()
          .findChannel(standby, channels)
          .map(channel -> DutyProbeGrpc.newBlockingStub(channel).withDeadlineAfter(callTimeout))
          .map(stub -> stub.probeDuties(request).getErrorsMap().keySet());
    } catch (StatusRuntimeException e) {
      logger.info("{} did not answer a probe: {}", standby, e.getMessage());
      return Optional.empty();
    }
  }

  private Map<String, String> runProbes(ProbeDutiesRequest request) {
    Map<String, String> errors = new HashMap<>(healthProbe.apply(request));
    errors.putAll(probeConnections());
    return errors;
  }

  /** A server without file descriptors serves its old callers, and never sees the new ones. */
  private static Map<String, String> probeConnections() {
    try (var _ = SocketChannel.open()) {
      return Map.of();
    } catch (IOException e) {
      return Map.of(CONNECTION_CHECK, String.valueOf(e.getMessage()));
    }
  }
}
