package io.tidemark.restore.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.common.reflect.Reflection;
import io.tidemark.api.Change;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.ProcessIdentity;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.RpcServer;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/** A reader and its workers in one process. Their target follows the rules of the groups. */
public final class TestStandby implements AutoCloseable {
  public static final int WORKER_COUNT = 4;

  private final ChannelPool channels =
      new ChannelPool(ClusterConfig.create("test", List.of(), List.of(), List.of()));
  private final List<RpcServer> servers = new ArrayList<>();
  private final List<StandbyWorkerService> services = new ArrayList<>();
  private final RangeMap<Key, Long> writtenTimes = TreeRangeMap.create();
  private final Map<Key, List<String>> versionsByKey = new HashMap<>();
  private final long seedTs;
  private final Set<String> writerNames = new TreeSet<>();
  private final StandbyBackup backup;
  private final StandbySpec spec;
  private final PeriodReader reader;

  /** Applies the period that has been read last, unless that has happened. */
  private Runnable application = () -> {};

  public TestStandby(
      ObjectStore store,
      BackupLayout layout,
      KeyRanges ranges,
      long seedTs,
      SortResources resources) {
    this.seedTs = seedTs;
    backup = new StandbyBackup(store, new BackupLocation("memory", layout, null), Encryption.NONE);
    ranges.forEach(range -> writtenTimes.put(toInterval(range), seedTs));
    List<NodeAddress> nodes = new ArrayList<>();
    for (int index = 0; index < WORKER_COUNT; index++) {
      String name = "node-" + index;
      RpcServer server = RpcServer.start("127.0.0.1:0", ProcessIdentity.ofServer("test", name));
      services.add(
          new StandbyWorkerService(
              name,
              channels::getSessionChannel,
              (_, _) -> backup,
              () -> createTarget(name),
              resources,
              resources.memoryBytes() / 2));
      server.addService(services.getLast(), Role.ADMIN);
      servers.add(server);
      nodes.add(
          NodeAddress.newBuilder()
              .setName(name)
              .setAddress("127.0.0.1:" + server.getPort())
              .build());
    }
    spec =
        new StandbySpec(
            RestoreReservation.STANDBY_ID_PREFIX + UUID.randomUUID(),
            "memory",
            layout.task(),
            null,
            ranges,
            true,
            Duration.ZERO,
            layout.incarnation(),
            seedTs,
            null);
    reader =
        new PeriodReader(
            backup::openBackup,
            () ->
                new StandbyWorkers(
                    () -> nodes,
                    channels::getSessionChannel,
                    spec,
                    layout.incarnation(),
                    resources),
            ranges,
            seedTs);
  }

  private StandbyStore createTarget(String nodeName) {
    return Reflection.newProxy(
        StandbyStore.class,
        (_, method, arguments) -> {
          if (method.getName().equals("writeChanges")) {
            writeBatch(nodeName, (StandbyStore.Batch) arguments[1]);
          }
          return null;
        });
  }

  private synchronized void writeBatch(String nodeName, StandbyStore.Batch batch) {
    writerNames.add(nodeName);
    for (KeyRange range : batch.ranges()) {
      if (Collections.min(writtenTimes.subRangeMap(toInterval(range)).asMapOfRanges().values())
          < batch.afterTs()) {
        throw new IllegalArgumentException(range + " has not reached " + batch.afterTs());
      }
    }
    for (Change change : batch.changes()) {
      if (!batch.ranges().contains(change.key())) {
        throw new IllegalArgumentException(change + " is outside " + batch.ranges());
      }
      if (change.commitTs() > writtenTimes.get(change.key())) {
        versionsByKey
            .computeIfAbsent(change.key(), _ -> new ArrayList<>())
            .add(formatVersion(change));
      }
    }
    batch
        .ranges()
        .forEach(range -> writtenTimes.merge(toInterval(range), batch.untilTs(), Math::max));
  }

  private static String formatVersion(Change change) {
    return change.commitTs() + ":" + Objects.hashCode(change.value());
  }

  private static Range<Key> toInterval(KeyRange range) {
    return Range.closedOpen(range.startKey(), range.endKey());
  }

  /** Reads every published period, each before the previous one is applied. One is left. */
  public void readPeriods() {
    Checkpoint checkpoint = backup.readCheckpoint();
    while (reader.getResolvedTs() < checkpoint.getBaselineTs()) {
      StandbyWorkers.Period period =
          reader.readNextPeriod(checkpoint, checkpoint.getBaselineTs(), this::applyLastPeriod);
      applyLastPeriod();
      application = () -> reader.getWorkers().applyPeriod(period);
    }
  }

  public void applyLastPeriod() {
    Runnable pending = application;
    application = () -> {};
    pending.run();
  }

  /** Makes a worker lose its memory, as a restart does. */
  public void restartWorker(int index) {
    services.get(index).releaseResources();
  }

  public void stopWorker(int index) {
    servers.get(index).close();
  }

  public boolean hasTooFewWorkers() {
    return reader.hasTooFewWorkers();
  }

  public void restartReader() {
    application = () -> {};
    reader.restartAt(getWrittenTs());
  }

  public void renewPins(long currentTs) {
    backup.renewPin(StandbyRecord.createInitial(spec), currentTs);
    backup.renewSuccessorPins(StandbyRecord.createInitial(spec), currentTs);
  }

  public void removePins() {
    backup.removePins(StandbyRecord.createInitial(spec), /* keptTs= */ 0);
  }

  public boolean canFollow(IncarnationId child) {
    return backup.readSuccessorBase(child, spec.ranges()).hasBase();
  }

  public synchronized long getWrittenTs() {
    return Collections.min(writtenTimes.asMapOfRanges().values());
  }

  public synchronized Set<String> getWriterNames() {
    return Set.copyOf(writerNames);
  }

  /** Checks that each key has exactly its versions of {@code history} up to its written time. */
  public synchronized void assertHistory(List<Change> history) {
    Map<Key, List<String>> expected = new HashMap<>();
    for (Change change : history) {
      Long writtenTs = writtenTimes.get(change.key());
      if (writtenTs != null && seedTs < change.commitTs() && change.commitTs() <= writtenTs) {
        expected.computeIfAbsent(change.key(), _ -> new ArrayList<>()).add(formatVersion(change));
      }
    }
    assertThat(versionsByKey).isEqualTo(expected);
  }

  @Override
  public void close() {
    reader.close();
    services.forEach(StandbyWorkerService::releaseResources);
    channels.close();
    servers.forEach(RpcServer::close);
  }
}
