package io.tidemark.testkit.fault;

import static java.util.stream.Collectors.toSet;

import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.testkit.storage.StorageFault;
import io.tidemark.testkit.storage.StorageRequest;
import io.tidemark.testkit.storage.StorageRule;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Injects one fault into a cluster. A storage fault acts only on the requests in {@code
 * storageScope}.
 */
public record FaultInjector(
    FaultCluster faultCluster, Fault fault, Predicate<StorageRequest> storageScope) {
  /** A placement server whose clock is ahead makes its successor wait for that long. */
  private static final int MAX_PLACEMENT_SKEW_SECONDS = 10;

  private static final int MAX_SKEW_SECONDS = 600;

  public FaultInjector(FaultCluster faultCluster, Fault fault) {
    this(faultCluster, fault, _ -> true);
  }

  /** Injects the fault, waits for its duration and removes it. */
  public void injectFault() throws IOException, InterruptedException {
    injectConcurrentFault().run();
  }

  /**
   * Injects the fault and waits for its duration. Returns the step that completes its removal,
   * which may restart the target, and so must follow the end of all concurrent faults.
   */
  public Runnable injectConcurrentFault() throws IOException, InterruptedException {
    var processFaults = new ProcessFaults(faultCluster.cluster(), fault.duration());
    var identityFaults = new IdentityFaults(faultCluster, fault.duration());
    var metadataFaults = new MetadataFaults(faultCluster.cluster(), fault.duration());
    var diskFaults = new DiskFaults(faultCluster.cluster(), fault.duration());
    var configFaults = new ConfigFaults(faultCluster.cluster(), fault.duration());
    var random = new Random(fault.seed());
    String target = fault.target();
    switch (fault.kind()) {
      case KILL -> processFaults.killProcess(target);
      case PAUSE -> processFaults.pauseProcess(target);
      case POWER_CUT -> diskFaults.cutPower(target, random);
      case HUNG_DISK -> diskFaults.hangSyncs(target);
      case EMPTY_DISK -> processFaults.restartWithEmptyDisk(target);
      case OLD_DISK -> processFaults.restartWithOldDisk(target);
      case FULL_DISK -> processFaults.fillDisk(target);
      case FLIPPED_BIT -> processFaults.restartWithFlippedBit(target, random);
      case NEW_PORT -> processFaults.restartOnNewPort(target);
      case SWAPPED_PORTS -> identityFaults.swapPorts(target, random);
      case CLONE -> identityFaults.startClone(target);
      case CLONE_DURING_PAUSE -> identityFaults.replacePausedProcess(target);
      case CLOCK_SKEW -> {
        int limit =
            hasRole(target, ProcessRole.PLACEMENT) ? MAX_PLACEMENT_SKEW_SECONDS : MAX_SKEW_SECONDS;
        processFaults.skewClock(target, random.nextInt(-limit, limit));
      }
      case CLOCK_OFF_BY_AN_HOUR ->
          processFaults.skewClock(target, random.nextBoolean() ? 3600 : -3600);
      case NO_FILE_DESCRIPTORS -> processFaults.exhaustFileDescriptors(target);
      case NO_THREADS -> processFaults.exhaustThreads(target);
      case NO_MEMORY -> configFaults.shrinkHeap(target, random);
      case READ_ONLY_DISK -> processFaults.makeDiskReadOnly(target);
      case FOREIGN_PROCESS -> identityFaults.startForeignProcess(target);
      case WRONG_SETTINGS -> configFaults.overrideSettings(target, random);
      case WRONG_CERTIFICATE -> configFaults.replaceCertificate(target);
      case METADATA_ROLLBACK -> metadataFaults.rollBackQuorum(target);
      case METADATA_BIT_FLIP -> metadataFaults.flipLogBit(target, random);
      case KILL_CLUSTER -> processFaults.killCluster();
      case POWER_CUT_CLUSTER -> diskFaults.cutClusterPower(random);
      case ROLLING_RESTART -> processFaults.restartEachProcess();
      case DEAD_NODE_AND_RESTART -> processFaults.restartPeerOfDeadNode(target, random);
      case DEAD_NODE_AND_CRASH -> processFaults.crashPeerOfDeadNode(target, random);
      case ISOLATE ->
          blockTraffic((sender, receiver) -> sender.equals(target) != receiver.equals(target));
      case ISOLATE_FROM_PEERS ->
          blockTraffic(
              (sender, receiver) ->
                  sender.equals(target) != receiver.equals(target)
                      && getRole(sender) == getRole(receiver));
      case ONE_WAY_PARTITION -> {
        boolean outbound = random.nextBoolean();
        blockTraffic((sender, receiver) -> target.equals(outbound ? sender : receiver));
      }
      case RANDOM_PARTITION -> {
        Set<String> side =
            faultCluster.cluster().listProcesses().stream()
                .filter(_ -> random.nextBoolean())
                .map(ProcessSpec::name)
                .collect(toSet());
        blockTraffic((sender, receiver) -> side.contains(sender) != side.contains(receiver));
      }
      case METADATA_PARTITION ->
          blockTraffic(
              (sender, receiver) ->
                  hasRole(sender, ProcessRole.METADATA) && hasRole(receiver, ProcessRole.METADATA));
      case SILENT_STREAM ->
          blockTraffic(
              (sender, receiver) ->
                  sender.equals(target) && hasRole(receiver, ProcessRole.COORDINATOR));
      case CUT_LINKS -> blockTraffic(chooseLinks(target, random));
      case CUT_FROM_NODES ->
          blockTraffic(matchLinks(target, peer -> hasRole(peer, ProcessRole.NODE)));
      case CUT_FROM_SOME_NODES -> {
        Set<String> nodes =
            faultCluster.cluster().listProcesses(ProcessRole.NODE).stream()
                .filter(_ -> random.nextBoolean())
                .map(ProcessSpec::name)
                .collect(toSet());
        blockTraffic(matchLinks(target, nodes::contains));
      }
      case CUT_FROM_CLIENTS -> holdPartition(matchLinks(target, FaultCluster.CLIENTS::equals));
      case ISOLATE_EXCEPT_METADATA -> {
        StorageRule rule =
            StorageRule.of(
                request -> request.source().equals(target), new StorageFault.LoseRequest());
        faultCluster.storage().addRule(rule);
        blockTraffic(matchLinks(target, peer -> !hasRole(peer, ProcessRole.METADATA)));
        faultCluster.storage().removeRule(rule);
      }
      case DROP_LARGE_PACKETS -> dropLargePackets(matchLinks(target, _ -> true));
      case DROP_LARGE_PACKETS_ON_LINKS -> dropLargePackets(chooseLinks(target, random));
      case STORAGE_SLOW ->
          failRequests(
              _ -> true, _ -> new StorageFault.Delay(Duration.ofMillis(random.nextInt(4000))));
      case STORAGE_DOWN -> failRequests(_ -> true, _ -> new StorageFault.LoseRequest());
      case STORAGE_ERRORS ->
          failRequests(
              _ -> random.nextBoolean(),
              request ->
                  request.isPut() && random.nextBoolean()
                      ? StorageFault.Reject.CONFLICT
                      : StorageFault.Reject.SLOW_DOWN);
      case STORAGE_LOST_REPLIES ->
          failRequests(_ -> random.nextBoolean(), _ -> new StorageFault.LoseReply());
      case STORAGE_LATE_WRITES ->
          failRequests(
              request -> request.isWrite() && random.nextBoolean(),
              _ ->
                  new StorageFault.ApplyLate(
                      Duration.ofMillis(random.nextInt(random.nextBoolean() ? 200 : 15_000))));
      case STORAGE_SHORT_PAGES ->
          failRequests(
              StorageRequest::isList, _ -> new StorageFault.ShortPage(random.nextInt(1, 4)));
      case WRONG_LOCATION -> {
        return redirectRequests(target);
      }
      case NODE_UPLOADS_BLOCKED ->
          failRequests(
              request -> request.source().equals(target), _ -> StorageFault.Reject.SLOW_DOWN);
    }
    return () -> {};
  }

  /**
   * A writer of checkpoints or windows needs a restart to leave the wrong location. Otherwise one
   * storage handle would write to the right location what it has read from the wrong one, which is
   * outside the fault model (journal/wrong-location-fault.md).
   */
  private Runnable redirectRequests(String target) throws InterruptedException {
    Predicate<StorageRequest> filter = request -> request.source().equals(target);
    if (hasRole(target, ProcessRole.NODE)) {
      failRequests(filter, _ -> new StorageFault.WrongLocation());
      return () -> {};
    }
    StorageRule rule = StorageRule.of(storageScope.and(filter), new StorageFault.WrongLocation());
    faultCluster.storage().addRule(rule);
    Thread.sleep(fault.duration());
    return () -> {
      faultCluster.cluster().killProcess(target);
      faultCluster.storage().removeRule(rule);
      faultCluster.cluster().startProcess(target);
    };
  }

  private boolean hasRole(String name, ProcessRole role) {
    return getRole(name) == role;
  }

  private ProcessRole getRole(String name) {
    return faultCluster.cluster().getProcess(name).role();
  }

  /**
   * Matches both directions between {@code target} and each of its peers that passes the filter.
   */
  private static BiPredicate<String, String> matchLinks(
      String target, Predicate<String> peerFilter) {
    return (sender, receiver) ->
        sender.equals(target) != receiver.equals(target)
            && peerFilter.test(sender.equals(target) ? receiver : sender);
  }

  /**
   * Chooses each direction between {@code target} and another process with probability 1/3. A
   * metadata server keeps its links to the other roles.
   */
  private BiPredicate<String, String> chooseLinks(String target, Random random) {
    boolean isMetadata = hasRole(target, ProcessRole.METADATA);
    Set<List<String>> links =
        faultCluster.cluster().listProcesses().stream()
            .filter(peer -> (peer.role() == ProcessRole.METADATA) == isMetadata)
            .filter(peer -> !peer.name().equals(target))
            .flatMap(peer -> Stream.of(List.of(target, peer.name()), List.of(peer.name(), target)))
            .filter(_ -> random.nextInt(3) == 0)
            .collect(toSet());
    return (sender, receiver) -> links.contains(List.of(sender, receiver));
  }

  private void dropLargePackets(BiPredicate<String, String> links) throws InterruptedException {
    BiPredicate<String, String> serverLinks = excludeClients(links);
    faultCluster.network().dropLargePackets(serverLinks);
    Thread.sleep(fault.duration());
    faultCluster.network().removePartition(serverLinks);
  }

  private void blockTraffic(BiPredicate<String, String> partition) throws InterruptedException {
    holdPartition(excludeClients(partition));
  }

  /** Clients can then reach a leader that has lost its peers, which tests its fencing. */
  private static BiPredicate<String, String> excludeClients(BiPredicate<String, String> links) {
    return (sender, receiver) ->
        !List.of(sender, receiver).contains(FaultCluster.CLIENTS) && links.test(sender, receiver);
  }

  private void holdPartition(BiPredicate<String, String> partition) throws InterruptedException {
    faultCluster.network().addPartition(partition);
    Thread.sleep(fault.duration());
    faultCluster.network().removePartition(partition);
  }

  private void failRequests(
      Predicate<StorageRequest> filter, Function<StorageRequest, StorageFault> chooser)
      throws InterruptedException {
    StorageRule rule =
        request -> Optional.of(request).filter(storageScope.and(filter)).map(chooser);
    faultCluster.storage().addRule(rule);
    Thread.sleep(fault.duration());
    faultCluster.storage().removeRule(rule);
  }
}
