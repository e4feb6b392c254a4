package io.tidemark.runtime.rpc;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The cluster, name and run of a process, and the latest run that it knows of every server.
 * Thread-safe.
 *
 * <p>A run is one start of a server, and a later start under the same name has a greater number.
 * Invariant: once this process has learned of a run, no message passes between it and an earlier
 * run of that name.
 */
public final class ProcessIdentity {
  /** The run of a client, and of a server until it has registered. */
  public static final long UNREGISTERED_RUN = 0;

  /** Decides whether the other end of a call may still send and receive its messages. */
  @FunctionalInterface
  interface Peer {
    Peer UNRESTRICTED = Optional::empty;

    /** Returns the reason to refuse the peer, if there is one. Runs for every message. */
    Optional<String> findRefusal();
  }

  private final String clusterId;
  private final @Nullable String name;
  private final Map<String, AtomicLong> latestRuns = new ConcurrentHashMap<>();
  private volatile long run = UNREGISTERED_RUN;

  private ProcessIdentity(String clusterId, @Nullable String name) {
    this.clusterId = clusterId;
    this.name = name;
  }

  public static ProcessIdentity ofClient(String clusterId) {
    return new ProcessIdentity(clusterId, null);
  }

  public static ProcessIdentity ofServer(String clusterId, String name) {
    return new ProcessIdentity(clusterId, name);
  }

  public long getRun() {
    return run;
  }

  /** Makes later calls and responses of this server carry {@code run}. */
  public void setRun(long run) {
    this.run = run;
  }

  /** Refuses every run of {@code serverName} before {@code serverRun}, also on open streams. */
  public void recordRun(String serverName, long serverRun) {
    var _ = admitServer(serverName, serverRun);
  }

  String getClusterId() {
    return clusterId;
  }

  /** Returns the name of a server, or null for a client. */
  @Nullable String getName() {
    return name;
  }

  /** Records the run that a server has stated, and returns the check for its messages. */
  Peer admitServer(String serverName, long serverRun) {
    AtomicLong latestRun = latestRuns.computeIfAbsent(serverName, _ -> new AtomicLong());
    latestRun.accumulateAndGet(serverRun, Math::max);
    return () ->
        latestRun.get() == serverRun
            ? Optional.empty()
            : Optional.of(
                "run %d of '%s' is refused because run %d has started under that name"
                    .formatted(serverRun, serverName, latestRun.get()));
  }
}
