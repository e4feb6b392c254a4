package io.tidemark.testkit.fault;

import static java.util.stream.Collectors.toSet;

import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.testkit.storage.StorageFault;
import io.tidemark.testkit.storage.StorageRequest;
import io.tidemark.testkit.storage.StorageRule;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;

/** Injects one fault into a cluster. */
public record FaultInjector(FaultCluster faultCluster, Fault fault) {
  /** A placement server whose clock is ahead makes its successor wait for that long. */
  private static final int MAX_PLACEMENT_SKEW_SECONDS = 10;

  private static final int MAX_SKEW_SECONDS = 600;

  /** Injects the fault, waits for its duration and removes it. */
  public void injectFault() throws IOException, InterruptedException {
    var processFaults = new ProcessFaults(faultCluster.cluster(), fault.duration());
    var identityFaults = new IdentityFaults(faultCluster, fault.duration());
    var metadataFaults = new MetadataFaults(faultCluster.cluster(), fault.duration());
    var random = new Random(fault.seed());
    String target = fault.target();
    switch (fault.kind()) {
      case KILL -> processFaults.killProcess(target);
      case PAUSE -> processFaults.pauseProcess(target);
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
      case METADATA_ROLLBACK -> metadataFaults.rollBackQuorum(target);
      case METADATA_BIT_FLIP -> metadataFaults.flipLogBit(target, random);
      case KILL_CLUSTER -> processFaults.killCluster();
      case ROLLING_RESTART -> processFaults.restartEachProcess();
      case DEAD_NODE_AND_RESTART -> processFaults.restartPeerOfDeadNode(target, random);
      case DEAD_NODE_AND_CRASH -> processFaults.crashPeerOfDeadNode(target, random);
      case ISOLATE ->
          blockTraffic((sender, receiver) -> sender.equals(target) != receiver.equals(target));
      case ISOLATE_FROM_PEERS ->
          blockTraffic(
              (sender, receiver) ->
                  sender.equals(target) != receiver.equals(target)
                      && hasRole(sender, ProcessRole.NODE)
                      && hasRole(receiver, ProcessRole.NODE));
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
      case SILENT_STREAM ->
          blockTraffic(
              (sender, receiver) ->
                  sender.equals(target) && hasRole(receiver, ProcessRole.COORDINATOR));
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
      case NODE_WRONG_LOCATION ->
          failRequests(
              request -> request.source().equals(target), _ -> new StorageFault.WrongLocation());
      case NODE_UPLOADS_BLOCKED ->
          failRequests(
              request -> request.source().equals(target), _ -> StorageFault.Reject.SLOW_DOWN);
    }
  }

  private boolean hasRole(String name, ProcessRole role) {
    return faultCluster.cluster().getProcess(name).role() == role;
  }

  private void blockTraffic(BiPredicate<String, String> partition) throws InterruptedException {
    faultCluster.network().addPartition(partition);
    Thread.sleep(fault.duration());
    faultCluster.network().removePartition(partition);
  }

  private void failRequests(
      Predicate<StorageRequest> filter, Function<StorageRequest, StorageFault> chooser)
      throws InterruptedException {
    StorageRule rule = request -> Optional.of(request).filter(filter).map(chooser);
    faultCluster.storage().addRule(rule);
    Thread.sleep(fault.duration());
    faultCluster.storage().removeRule(rule);
  }
}
