package io.tidemark.metadata.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.InvalidInputException;
import io.tidemark.metadata.zookeeper.ZooKeeperTls;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.TlsConfig;
import io.tidemark.runtime.file.TextFiles;
import io.tidemark.runtime.text.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import org.apache.zookeeper.server.DatadirCleanupManager;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.admin.AdminServer.AdminServerException;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig.ConfigException;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.apache.zookeeper.util.ServiceUtils;

/**
 * A ZooKeeper server with the settings that Tidemark's elections need. ZooKeeper keeps some
 * settings in system properties, so a JVM can run only one.
 */
public final class MetadataServer extends QuorumPeerMain {
  private static final Duration TICK = Duration.ofMillis(200);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration CONFIRMATION_INTERVAL = Duration.ofMillis(100);
  private static final Duration DUPLICATE_CHECK_INTERVAL = Duration.ofSeconds(2);

  private final QuorumPeerConfig config = new QuorumPeerConfig();
  private final ServerDisk disk;
  private final VoteGate gate;
  private final GatedQuorumPeer peer;

  public MetadataServer(ServerSettings settings, Ensemble ensemble) throws IOException {
    if (!settings.insecure() && settings.config().tls() == null) {
      ServerSettings.checkLoopback("--peer", ensemble.getLocalQuorumAddress());
    }
    recordServerId(settings.dataDirectory(), ensemble.localId());
    try {
      config.parseProperties(createProperties(settings, ensemble));
    } catch (ConfigException e) {
      throw new InvalidInputException("invalid metadata server options: " + e.getMessage(), e);
    }
    disk = new ServerDisk(settings.dataDirectory());
    // The files of a single server are the last copy.
    VoterState state =
        ensemble.listPeerIds().isEmpty() ? disk.readState() : disk.readStateOrQuarantine();
    gate = new VoteGate(ensemble, new ElectionPort(settings.config()), state, this::isInQuorum);
    peer = new GatedQuorumPeer(disk, gate);
  }

  /**
   * Permits the next start on {@code dataDirectory} to vote with an empty database. Without this,
   * an empty server only joins a leader that the others elect: it may have lost writes that it
   * acknowledged. ZooKeeper deletes the marker file when it starts.
   */
  public static void bootstrapDirectory(Path dataDirectory) {
    TextFiles.writeText(dataDirectory.resolve("initialize"), "");
  }

  /**
   * Serves until the calling thread is interrupted.
   *
   * @throws InvalidInputException if another process has this server's ID and configured address
   */
  public void runServer() throws IOException, AdminServerException {
    AddressCheck addressCheck = gate.getAddressCheck();
    addressCheck.checkAddress();
    addressCheck.rejectDuplicate();
    addressCheck.addDuplicateListener(Thread.currentThread()::interrupt);
    var cleanup =
        new DatadirCleanupManager(
            config.getDataDir(),
            config.getDataLogDir(),
            config.getSnapRetainCount(),
            config.getPurgeInterval());
    // The shutdown record is consumed before an election message can void it.
    gate.pollPeers();
    cleanup.start();
    try (var _ = PeriodicTask.start("metadata-poll", POLL_INTERVAL, gate::pollPeers);
        var _ =
            PeriodicTask.start(
                "metadata-duplicate-check", DUPLICATE_CHECK_INTERVAL, addressCheck::checkAddress);
        var _ =
            PeriodicTask.start(
                "metadata-address-confirmation", CONFIRMATION_INTERVAL, gate::confirmAddress)) {
      runFromConfig(config);
    } finally {
      cleanup.shutdown();
    }
    close();
    Uninterruptibles.joinUninterruptibly(peer);
    addressCheck.rejectDuplicate();
  }

  /** Lets the next start vote while a peer is dead. Call it after {@link #runServer}. */
  public void writeShutdownRecord() throws IOException {
    if (gate.hasRejoined()) {
      VoterState state = disk.readState();
      if (peer.isHeldBy(state)) {
        gate.writeShutdownRecord(state);
      }
    }
  }

  /** Makes ZooKeeper's fatal errors skip the shutdown hooks, which would wait for its threads. */
  public static void haltOnFatalError() {
    ServiceUtils.setSystemExitProcedure(Runtime.getRuntime()::halt);
  }

  public GateStatus getStatus() {
    return gate.getStatus();
  }

  @Override
  protected QuorumPeer getQuorumPeer() {
    return peer;
  }

  /** Returns whether this server leads a quorum or has caught up with its leader. */
  public boolean isInQuorum() {
    ZooKeeperServer server = peer.getActiveServer();
    return server != null && server.isRunning();
  }

  private static void recordServerId(Path dataDirectory, int serverId) {
    Path idFile = dataDirectory.resolve("myid");
    if (Files.notExists(idFile)) {
      TextFiles.writeText(idFile, serverId + "\n");
    }
    String recordedId = TextFiles.readText(idFile).strip();
    if (!recordedId.equals(Integer.toString(serverId))) {
      throw new InvalidInputException(
          "%s belongs to metadata server %s, not to --id %d"
              .formatted(dataDirectory, recordedId, serverId));
    }
  }

  private static Properties createProperties(ServerSettings settings, Ensemble ensemble) {
    InetSocketAddress clientAddress = Addresses.resolveAddress(settings.listenAddress());
    var properties = new Properties();
    properties.setProperty("dataDir", settings.dataDirectory().toString());
    TlsConfig tls = settings.config().tls();
    if (tls != null) {
      ZooKeeperTls.configureServer(tls, properties);
    }
    String portKey = tls == null ? "clientPort" : "secureClientPort";
    properties.setProperty(portKey + "Address", clientAddress.getHostString());
    properties.setProperty(portKey, Integer.toString(clientAddress.getPort()));
    properties.setProperty(
        "quorumListenOnAllIPs", Boolean.toString(clientAddress.getAddress().isAnyLocalAddress()));
    ensemble.peersById().forEach((id, peer) -> properties.setProperty("server." + id, peer));

    // A short tick permits 3 s sessions, and detects a dead ZooKeeper leader within one of them.
    properties.setProperty("tickTime", Long.toString(TICK.toMillis()));
    properties.setProperty("initLimit", Long.toString(VoteRule.EPOCH_TIMEOUT.dividedBy(TICK)));
    properties.setProperty("syncLimit", "5");
    properties.setProperty("minSessionTimeout", "1000");
    properties.setProperty("maxSessionTimeout", "30000");
    // By default, election messages back off to one a minute while there is no quorum.
    properties.setProperty("fastleader.maxNotificationInterval", "1000");
    properties.setProperty("cnxTimeout", "1000");
    // Followers catch up from memory or a snapshot, never from log files that may have been
    // damaged.
    properties.setProperty("snapshotSizeFactor", "-1");

    // All processes of a cluster can connect from one address at the same time.
    properties.setProperty("maxClientCnxns", "0");
    properties.setProperty("clientPortListenBacklog", "1024");

    properties.setProperty("db.autocreate", "false"); // See bootstrapDirectory.
    properties.setProperty("standaloneEnabled", "false"); // One server is an ensemble too.
    properties.setProperty("admin.enableServer", "false");
    properties.setProperty("autopurge.purgeInterval", "1");
    return properties;
  }
}
