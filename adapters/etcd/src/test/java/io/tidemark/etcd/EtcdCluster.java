package io.tidemark.etcd;

import static java.util.stream.Collectors.joining;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.etcd.proto.DeleteRangeRequest;
import io.tidemark.etcd.proto.PutRequest;
import io.tidemark.etcd.proto.TxnRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A real etcd cluster on loopback ports. Its reference reads use etcd's own client. */
final class EtcdCluster implements AutoCloseable {
  private static final Pattern PAIR =
      Pattern.compile("\\{\"key\":\"([^\"]*)\"[^}]*?(?:\"value\":\"([^\"]*)\")?}");

  /** Above the ports that the launcher reserves, and below the ephemeral ones. */
  private static final AtomicInteger nextPort =
      new AtomicInteger(11_000 + (int) (ProcessHandle.current().pid() % 3) * 300);

  private final Path directory;
  private final List<String> clientAddresses = new ArrayList<>();
  private final List<String> peerUrls = new ArrayList<>();
  private final Supplier<String> tlsAddress = Suppliers.memoize(EtcdCluster::findFreeAddress);
  private final Map<Integer, Process> processes = new HashMap<>();
  private final List<Process> proxies = new ArrayList<>();
  private final EtcdClient client;
  private List<String> options;

  EtcdCluster(Path parentDirectory, int memberCount, String... options) throws IOException {
    directory = Files.createTempDirectory(parentDirectory, "etcd");
    this.options = List.of(options);
    for (int index = 0; index < memberCount; index++) {
      clientAddresses.add(findFreeAddress());
      peerUrls.add("http://" + findFreeAddress());
    }
    IntStream.range(0, memberCount).forEach(this::startMember);
    client = new EtcdClient(EtcdUrl.parse(getUrl()));
    try {
      readRevision();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private static String findFreeAddress() {
    while (true) {
      int port = nextPort.getAndIncrement();
      if (isPortFree(port)) {
        return "127.0.0.1:" + port;
      }
    }
  }

  static boolean isPortFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  String getUrl() {
    return "etcd://" + String.join(",", clientAddresses);
  }

  private Stream<String> listMemberOptions(int index) {
    String members =
        IntStream.range(0, peerUrls.size())
            .mapToObj(member -> "member-" + member + "=" + peerUrls.get(member))
            .collect(joining(","));
    return Stream.of(
        "--name=member-" + index,
        "--data-dir=" + directory.resolve("member-" + index),
        "--initial-advertise-peer-urls=" + peerUrls.get(index),
        "--initial-cluster=" + members);
  }

  /** Returns the URL of the members {@code indexes} alone. */
  String getMembersUrl(int... indexes) {
    return IntStream.of(indexes)
        .mapToObj(clientAddresses::get)
        .collect(joining(",", "etcd://", ""));
  }

  /**
   * Restarts a member as a cluster of its own, and waits until both clusters answer.
   *
   * @param keepsDisk whether it keeps its keys and the cluster ID
   */
  void restartAsStray(int index, boolean keepsDisk) {
    killMember(index);
    if (keepsDisk) {
      // The other members would stop if they reached it, because it has removed them.
      startMember(index, "--force-new-cluster", "--listen-peer-urls=http://" + findFreeAddress());
    } else {
      startMember(
          index,
          "--data-dir=" + directory.resolve("stray-" + index),
          "--initial-cluster=member-%d=%s".formatted(index, peerUrls.get(index)));
    }
    for (String address : clientAddresses) {
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptionsInstanceOf(AssertionError.class)
          .untilAsserted(() -> runEtcdctl(address, "get", "probe"));
    }
  }

  /** Adds a learner, which never starts, to the cluster of the member {@code index}. */
  void addLearner(int index) {
    runEtcdctl(
        clientAddresses.get(index),
        "member",
        "add",
        "learner",
        "--learner",
        "--peer-urls=http://" + findFreeAddress());
  }

  /** {@code overrides} replace the options of the same names. */
  void startMember(int index, String... overrides) {
    Stream<String> command =
        Stream.concat(
            Stream.of(
                "etcd",
                "--listen-client-urls=http://" + clientAddresses.get(index),
                "--advertise-client-urls=http://" + clientAddresses.get(index),
                "--listen-peer-urls=" + peerUrls.get(index)),
            listMemberOptions(index));
    try {
      processes.put(
          index,
          new ProcessBuilder(
                  Streams.concat(command, options.stream(), Stream.of(overrides)).toList())
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("member-" + index + ".log").toFile())
              .start());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts etcd's gRPC proxy, which outlives restarts of the members, and returns its URL. */
  String startGrpcProxy() throws IOException {
    String address = findFreeAddress();
    proxies.add(
        new ProcessBuilder(
                "etcd",
                "grpc-proxy",
                "start",
                "--endpoints=" + String.join(",", clientAddresses),
                "--listen-addr=" + address,
                "--data-dir=" + directory.resolve("proxy"))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("proxy.log").toFile())
            .start());
    return "etcd://" + address;
  }

  /** Kills the leader, and returns its index. */
  int killLeader() {
    for (int index : processes.keySet()) {
      Programs.Result status = runEtcdctl(clientAddresses.get(index), "endpoint", "status");
      if (status.getField("member_id").equals(status.getField("leader"))) {
        killMember(index);
        return index;
      }
    }
    throw new AssertionError("no member of " + getUrl() + " leads");
  }

  void killMember(int index) {
    processes.get(index).destroyForcibly().onExit().join();
  }

  void signalMembers(String signal) {
    processes.values().forEach(process -> Programs.sendSignal(process.pid(), signal));
  }

  void restartMembers(String... newOptions) {
    killMembers();
    options = List.of(newOptions);
    IntStream.range(0, peerUrls.size()).forEach(this::startMember);
  }

  /** The URL without options at which {@link #restartWithNewCertificate} serves TLS. */
  String getTlsUrl() {
    return "etcd://" + tlsAddress.get();
  }

  /**
   * Returns the new, self-signed certificate. Plaintext keeps its own port, because etcd 3.4 can
   * pass it to its TLS server if they share one.
   */
  Path restartWithNewCertificate(String... options) throws Exception {
    Path certificate = Certificates.createCertificate(directory, "etcd");
    Stream<String> tlsOptions =
        Stream.of(
            "--cert-file=" + certificate,
            "--key-file=" + certificate.resolveSibling("key.pem"),
            "--listen-client-urls=http://%s,https://%s"
                .formatted(clientAddresses.getFirst(), tlsAddress.get()));
    restartMembers(Stream.concat(tlsOptions, Stream.of(options)).toArray(String[]::new));
    return certificate;
  }

  /** Starts all members again with empty disks. The cluster ID stays the same. */
  void eraseMembers() throws IOException {
    killMembers();
    for (int index = 0; index < peerUrls.size(); index++) {
      Files.move(directory.resolve("member-" + index), directory.resolve("erased-" + index));
      startMember(index);
    }
  }

  /** Enables authentication, with the user "root" and the user "unprivileged", who has no role. */
  void enableAuthentication() {
    String address = clientAddresses.getFirst();
    runEtcdctl(address, "user", "add", "root:password");
    runEtcdctl(address, "user", "add", "unprivileged:password");
    runEtcdctl(address, "auth", "enable");
  }

  /** Lets "unprivileged" do what {@code permission} names, in the syntax of etcdctl. */
  void grantPermission(String role, String... permission) {
    String address = clientAddresses.getFirst();
    String user = "--user=root:password";
    runEtcdctl(address, user, "role", "add", role);
    runEtcdctl(address, user, "user", "grant-role", "unprivileged", role);
    runEtcdctl(
        address,
        Stream.concat(Stream.of(user, "role", "grant-permission", role), Stream.of(permission))
            .toArray(String[]::new));
  }

  /** Takes {@code role} from "unprivileged". */
  void revokeRole(String role) {
    runEtcdctl(
        clientAddresses.getFirst(),
        "--user=root:password",
        "user",
        "revoke-role",
        "unprivileged",
        role);
  }

  /** Puts an empty value after {@link #enableAuthentication}. */
  void putAsRoot(String key) {
    runEtcdctl(clientAddresses.getFirst(), "--user=root:password", "put", key, "");
  }

  /** Returns the whole seconds until the lease {@code leaseId} expires. */
  long readRemainingSeconds(long leaseId) {
    return runEtcdctl(clientAddresses.getFirst(), "lease", "timetolive", Long.toHexString(leaseId))
        .getNumber("ttl");
  }

  void defragmentMembers() {
    runEtcdctl(String.join(",", clientAddresses), "defrag");
  }

  Path saveSnapshot() {
    Path file = directory.resolve("snapshot.db");
    runEtcdctl(clientAddresses.getFirst(), "snapshot", "save", file.toString());
    return file;
  }

  /** Starts all members again from the snapshot {@code file}. The cluster ID stays the same. */
  void restoreSnapshot(Path file) throws IOException {
    killMembers();
    for (int index = 0; index < peerUrls.size(); index++) {
      Files.move(
          directory.resolve("member-" + index),
          Files.createTempDirectory(directory, "replaced").resolve("member"));
      Stream<String> command = Stream.of("etcdctl", "snapshot", "restore", file.toString());
      Programs.runCommand(Stream.concat(command, listMemberOptions(index)).toList()).checkSuccess();
      startMember(index);
    }
  }

  long readRevision() {
    return await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(UnavailableException.class)
        .until(() -> client.readHeader(EtcdClient.CURRENT_REVISION), _ -> true)
        .getRevision();
  }

  /** Returns a watermark at {@code revision} without a marker, as release 0.6.0 stored them. */
  SourceWatermark createUnmarkedWatermark(long revision) {
    long clusterId = client.readHeader(EtcdClient.CURRENT_REVISION).getClusterId();
    return new SourceWatermark(Long.toHexString(clusterId), revision, List.of(ByteString.EMPTY));
  }

  /** Waits until etcd answers, and commits the same put until it has {@code revision}. */
  void writeUntil(long revision) {
    while (readRevision() < revision) {
      commitWrites(Map.of(Key.ofUtf8("heartbeat"), Optional.of(ByteString.EMPTY)));
    }
  }

  /** Commits one transaction, and returns its revision. An absent value deletes its key. */
  long commitWrites(Map<Key, Optional<ByteString>> writes) {
    var request = TxnRequest.newBuilder();
    writes.forEach(
        (key, value) -> {
          if (value.isPresent()) {
            request
                .addSuccessBuilder()
                .setPut(PutRequest.newBuilder().setKey(key.toByteString()).setValue(value.get()));
          } else {
            request
                .addSuccessBuilder()
                .setDeleteRange(DeleteRangeRequest.newBuilder().setKey(key.toByteString()));
          }
        });
    return commitTransaction(request.build());
  }

  /** Returns the revision of {@code request}. */
  long commitTransaction(TxnRequest request) {
    return client
        .callMember(EtcdClient.LONG_TIMEOUT, stub -> stub.txn(request))
        .getHeader()
        .getRevision();
  }

  /** Puts an empty value with etcd's own client. */
  void putThroughMember(int index, String key) {
    runEtcdctl(clientAddresses.get(index), "put", key, "");
  }

  void compactHistory(long revision) {
    runEtcdctl(String.join(",", clientAddresses), "compaction", "--physical", "" + revision);
  }

  /**
   * Returns the keys under {@code prefix} at {@code revision}, or now if that is zero, except the
   * marker.
   */
  SortedMap<Key, ByteString> readState(String prefix, long revision) {
    String json =
        runEtcdctl(
                String.join(",", clientAddresses), "get", "--prefix", prefix, "--rev=" + revision)
            .output();
    SortedMap<Key, ByteString> state = new TreeMap<>();
    Base64.Decoder decoder = Base64.getDecoder();
    PAIR.matcher(json)
        .results()
        .forEach(
            pair ->
                state.put(
                    Key.wrap(decoder.decode(pair.group(1))),
                    ByteString.copyFrom(
                        decoder.decode(pair.group(2) == null ? "" : pair.group(2)))));
    state.remove(Marker.KEY);
    return state;
  }

  private static Programs.Result runEtcdctl(String endpoints, String... arguments) {
    Stream<String> command =
        Stream.of(
            "etcdctl", "--endpoints=" + endpoints, "--write-out=json", "--command-timeout=60s");
    return Programs.runCommand(Stream.concat(command, Stream.of(arguments)).toList())
        .checkSuccess();
  }

  private void killMembers() {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Override
  public void close() {
    client.close();
    proxies.forEach(process -> process.destroyForcibly().onExit().join());
    killMembers();
  }
}
