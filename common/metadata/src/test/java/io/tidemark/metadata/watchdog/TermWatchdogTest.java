package io.tidemark.metadata.watchdog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import io.tidemark.api.proto.ProbeDutiesRequest;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.TestZooKeeper;
import io.tidemark.metadata.election.ElectionListener;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The leader of these tests cannot write. Its standby resigns every term at once. */
class TermWatchdogTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(1500);
  private static final MemberRole ROLE = MemberRole.COORDINATOR;
  private static final Map<String, String> WRITE_ERROR = Map.of("write", "timed out");

  private final Closer resources = Closer.create();
  private final BlockingQueue<Term> startedTerms = new LinkedBlockingQueue<>();
  private volatile Map<String, String> standbyErrors = Map.of();
  private Duration currentTime = Duration.ZERO;
  @TempDir private Path directory;
  private MetadataClient metadata;
  private ServerContext standby;
  private TermWatchdog watchdog;

  private record TermListener(Consumer<Term> termConsumer) implements ElectionListener {
    @Override
    public void startTerm(Term term) {
      termConsumer.accept(term);
    }

    @Override
    public void endTerm(Term term) {}
  }

  private final class ManualTicker extends Ticker {
    @Override
    public long read() {
      return currentTime.toNanos();
    }
  }

  @BeforeEach
  void startLeaderAndStandby() throws Exception {
    String address = resources.register(TestZooKeeper.startServer(directory)).getConnectString();
    var config = ClusterConfig.create("test", List.of(address), List.of(), List.of());
    metadata = MetadataClient.connect(config, TIMEOUT, TIMEOUT);
    resources.register(metadata::close);
    ServerContext leader = startServer("leader", config, startedTerms::add);
    watchdog =
        new TermWatchdog(
            metadata,
            ROLE,
            leader.getChannelPool(),
            _ -> WRITE_ERROR,
            PROBE_TIMEOUT,
            new ManualTicker());
    await().atMost(TIMEOUT).until(() -> !startedTerms.isEmpty());
    standby = startServer("standby", config, Term::resignLeadership);
    var service =
        new TermWatchdog(
            metadata,
            ROLE,
            standby.getChannelPool(),
            _ -> standbyErrors,
            PROBE_TIMEOUT,
            Ticker.systemTicker());
    standby.getRpcServer().addService(service, Role.NODE);
    await()
        .atMost(TIMEOUT)
        .until(() -> metadata.getMembership().findCachedMember("standby").isPresent());
  }

  @AfterEach
  void closeResources() throws Exception {
    resources.close();
  }

  @Test
  void resignsAtMostOnceInThirtySecondsAcrossTerms() {
    assertThat(resignsIn(waitForTerm())).isTrue();
    for (int round = 0; round < 2; round++) {
      Term term = waitForTerm();
      currentTime = currentTime.plusMillis(29_999);
      assertThat(resignsIn(term)).isFalse();
      currentTime = currentTime.plusMillis(1);
      assertThat(resignsIn(term)).isTrue();
    }
  }

  @Test
  void keepsTheTermIfTheStandbySharesTheFault() {
    standbyErrors = WRITE_ERROR;
    assertThat(resignsIn(waitForTerm())).isFalse();
  }

  @Test
  void resignsIfItReachesNoStandby() {
    standbyErrors = WRITE_ERROR;
    Term term = waitForTerm();
    standby.getRpcServer().close();
    assertThat(resignsIn(term)).isTrue();
  }

  private boolean resignsIn(Term term) {
    watchdog.checkProgress(term, () -> Set.of("write"), ProbeDutiesRequest.getDefaultInstance());
    return term.hasResigned();
  }

  private Term waitForTerm() {
    Term term = await().atMost(TIMEOUT).until(startedTerms::poll, Objects::nonNull);
    await()
        .atMost(TIMEOUT)
        .until(() -> metadata.getElection(ROLE).readCandidateNames().size() == 2);
    return term;
  }

  private ServerContext startServer(
      String name, ClusterConfig config, Consumer<Term> termConsumer) {
    ServerContext server = ServerContext.open(ServerSettings.onLoopback(name, config, directory));
    resources.register(server::close);
    resources.register(metadata.registerServer(server, ROLE)::close);
    resources.register(
        metadata.getElection(ROLE).joinElection(name, new TermListener(termConsumer))::close);
    return server;
  }
}
