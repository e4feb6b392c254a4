package io.tidemark.mongodb.demo;

import static io.tidemark.mongodb.client.Documents.createDocument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.tidemark.api.UnavailableException;
import io.tidemark.mongodb.client.MongoUrl;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;

/** Runs the programs {@code mongod} and {@code mongos} of the PATH on 127.0.0.1. Thread-safe. */
public final class LocalMongo implements AutoCloseable {
  /** Below the ephemeral ports, which another program can take at any time. */
  private static final int FIRST_PORT = 21_100;

  private static final int PORT_COUNT = 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final Path directory;
  private final List<String> commonArguments;
  private final String urlOptions;
  private final ServerSocket portReservation = reservePorts();
  private final Map<Integer, List<String>> commandsByPort = new ConcurrentHashMap<>();
  private final Map<Integer, Process> processesByPort = new ConcurrentHashMap<>();
  private final Map<String, List<Integer>> portsByReplicaSet = new ConcurrentHashMap<>();
  private final Map<String, MongoClient> clientsByUrl = new ConcurrentHashMap<>();
  private final AtomicInteger lastPort = new AtomicInteger(portReservation.getLocalPort());
  private final Thread shutdownHook = new Thread(this::killServers);
  private volatile int routerPort;

  public LocalMongo(Path directory) {
    this(directory, List.of(), "");
  }

  /** Every server gets {@code commonArguments}, and every URL the query {@code urlOptions}. */
  public LocalMongo(Path directory, List<String> commonArguments, String urlOptions) {
    this.directory = directory;
    this.commonArguments = commonArguments;
    this.urlOptions = urlOptions;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Listens on the first port of a block, which keeps every other instance out of that block. */
  private static ServerSocket reservePorts() {
    for (int port = FIRST_PORT; port < FIRST_PORT + 60 * PORT_COUNT; port += PORT_COUNT) {
      try {
        var reservation = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        if (IntStream.range(port + 1, port + PORT_COUNT).allMatch(LocalMongo::isPortFree)) {
          return reservation;
        }
        reservation.close();
      } catch (IOException _) {
        // Another instance has this block.
      }
    }
    throw new UnavailableException(
        "found no %d free ports from %d on".formatted(PORT_COUNT, FIRST_PORT));
  }

  private static boolean isPortFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Starts a config server, a mongos, and the shards s0, s1 and so on, which it does not add yet.
   */
  public void startShardedServers(int... memberCounts) {
    List<CompletableFuture<Void>> starts = new ArrayList<>();
    Executor executor = Thread::startVirtualThread;
    starts.add(
        CompletableFuture.runAsync(() -> startReplicaSet("config", 1, "--configsvr"), executor));
    for (int index = 0; index < memberCounts.length; index++) {
      String name = "s" + index;
      int memberCount = memberCounts[index];
      starts.add(
          CompletableFuture.runAsync(
              () -> startReplicaSet(name, memberCount, "--shardsvr"), executor));
    }
    starts.forEach(CompletableFuture::join);
    routerPort = lastPort.incrementAndGet();
    defineServer(routerPort, List.of("mongos", "--configdb", "config/" + formatHosts("config")));
    waitUntil(
        "mongos", () -> runCommand(getRouter(), createDocument("hello", 1)).containsKey("msg"));
  }

  /** Starts a sharded cluster whose balancer is off. Each argument is the size of one shard. */
  public void startCluster(int... memberCounts) {
    startShardedServers(memberCounts);
    runCommand(getRouter(), createDocument("balancerStop", 1));
    IntStream.range(0, memberCounts.length).forEach(index -> addShard(getRouter(), "s" + index));
  }

  public void addShard(MongoClient router, String name) {
    runCommand(router, createDocument("addShard", name + "/" + formatHosts(name), "name", name));
  }

  /** Starts a replica set, and waits until it has a primary and its secondaries. */
  public void startReplicaSet(String name, int memberCount, String... arguments) {
    List<Integer> ports =
        IntStream.range(0, memberCount).mapToObj(_ -> lastPort.incrementAndGet()).toList();
    portsByReplicaSet.put(name, ports);
    for (int port : ports) {
      List<String> command =
          new ArrayList<>(
              List.of("mongod", "--replSet", name, "--dbpath", getDataDirectory(port).toString()));
      command.addAll(
          Splitter.on(' ')
              .splitToList(
                  "--wiredTigerCacheSizeGB 0.25 --wiredTigerEngineConfigString log=(prealloc=false,file_max=20MB) --setParameter reshardingMinimumOperationDurationMillis=0 --setParameter reshardingDelayBeforeRemainingOperationTimeQueryMillis=0"));
      command.addAll(List.of(arguments));
      if (!command.contains("--oplogSize")) {
        command.addAll(List.of("--oplogSize", "990"));
      }
      defineServer(port, command);
    }
    ports.forEach(
        port ->
            waitUntil(
                "port " + port,
                () -> runCommand(getMember(port), createDocument("hello", 1)).containsKey("ok")));
    List<BsonDocument> members =
        ports.stream()
            .map(port -> createDocument("_id", ports.indexOf(port), "host", "127.0.0.1:" + port))
            .toList();
    runCommand(
        getMember(ports.getFirst()),
        createDocument(
            "replSetInitiate",
            createDocument(
                "_id",
                name,
                "members",
                members,
                "settings",
                createDocument("electionTimeoutMillis", 5000, "heartbeatIntervalMillis", 500))));
    var _ = findPrimaryPort(name);
    ports.forEach(
        port ->
            waitUntil(
                "the initial sync of port " + port,
                () -> hasRole(port, "isWritablePrimary") || hasRole(port, "secondary")));
  }

  private void defineServer(int port, List<String> programAndArguments) {
    List<String> command = new ArrayList<>(programAndArguments);
    command.addAll(
        Splitter.on(' ')
            .splitToList(
                "--port %d --bind_ip 127.0.0.1 --nounixsocket --slowms 5000 --setParameter diagnosticDataCollectionEnabled=false"
                    .formatted(port)));
    command.addAll(commonArguments);
    commandsByPort.put(port, command);
    startServer(port);
  }

  public void startServer(int port) {
    try {
      Files.createDirectories(getDataDirectory(port));
      processesByPort.put(
          port,
          new ProcessBuilder(requireNonNull(commandsByPort.get(port)))
              .redirectErrorStream(true)
              .redirectOutput(
                  ProcessBuilder.Redirect.appendTo(directory.resolve(port + ".log").toFile()))
              .start());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void killServer(int port) {
    requireNonNull(processesByPort.get(port)).destroyForcibly().onExit().join();
  }

  public Path getDataDirectory(int port) {
    return directory.resolve(Integer.toString(port));
  }

  public List<Integer> listPorts(String replicaSet) {
    return requireNonNull(portsByReplicaSet.get(replicaSet));
  }

  /** Waits until the replica set has a primary. */
  public int findPrimaryPort(String replicaSet) {
    var primaryPort = new AtomicInteger();
    waitUntil(
        "a primary of " + replicaSet,
        () -> {
          listPorts(replicaSet).stream()
              .filter(
                  port ->
                      requireNonNull(processesByPort.get(port)).isAlive()
                          && hasRole(port, "isWritablePrimary"))
              .findFirst()
              .ifPresent(primaryPort::set);
          return primaryPort.get() != 0;
        });
    return primaryPort.get();
  }

  private boolean hasRole(int port, String role) {
    return runCommand(getMember(port), createDocument("hello", 1))
        .getBoolean(role, BsonBoolean.FALSE)
        .getValue();
  }

  private String formatHosts(String replicaSet) {
    return listPorts(replicaSet).stream()
        .map(port -> "127.0.0.1:" + port)
        .collect(Collectors.joining(","));
  }

  private String formatUrl(String hosts) {
    return "mongodb://" + hosts + (urlOptions.isEmpty() ? "" : "/?" + urlOptions);
  }

  public String getRouterUrl() {
    return formatUrl("127.0.0.1:" + routerPort);
  }

  public String getReplicaSetUrl(String name) {
    return formatUrl(formatHosts(name));
  }

  public MongoClient getRouter() {
    return getClient(getRouterUrl());
  }

  /** Returns a client that is closed with this object. */
  public MongoClient getClient(String url) {
    return clientsByUrl.computeIfAbsent(url, _ -> MongoClients.create(createSettings(url).build()));
  }

  /** Returns a client of one server alone. */
  public MongoClient getMember(int port) {
    return clientsByUrl.computeIfAbsent(
        "member-" + port,
        _ ->
            MongoClients.create(
                createSettings(formatUrl("127.0.0.1:" + port))
                    .applyToClusterSettings(
                        cluster ->
                            cluster.mode(com.mongodb.connection.ClusterConnectionMode.SINGLE))
                    .build()));
  }

  private static MongoClientSettings.Builder createSettings(String url) {
    return new MongoUrl(url)
        .createSettings()
        .applyToClusterSettings(
            cluster -> cluster.serverSelectionTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS));
  }

  @CanIgnoreReturnValue
  public static BsonDocument runCommand(MongoClient client, BsonDocument command) {
    return client.getDatabase("admin").runCommand(command, BsonDocument.class);
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    MongoException lastError = null;
    for (var elapsed = Stopwatch.createStarted(); elapsed.elapsed().compareTo(TIMEOUT) < 0; ) {
      try {
        if (condition.getAsBoolean()) {
          return;
        }
      } catch (MongoException e) {
        lastError = e;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
    throw new UnavailableException("timeout while waiting for " + description, lastError);
  }

  private void killServers() {
    processesByPort.keySet().forEach(this::killServer);
  }

  @Override
  public void close() throws IOException {
    clientsByUrl.values().forEach(MongoClient::close);
    killServers();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    portReservation.close();
  }
}
