package io.tidemark.restore.standby;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.api.restore.StandbyStore.RewindKind;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Destination;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskDestinations;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.WriteLosses;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The part of a failback that precedes its record: it fences the former source, and saves what the
 * successor lacks. It discards nothing, so it can be interrupted and repeated.
 */
final class Rewind {
  private final StandbyCluster cluster;
  private final Backup latest;
  private final KeyRanges ranges;

  /** The incarnation that continues this cluster's own. {@code latest} is it, or a descendant. */
  private final Backup child;

  /** From {@code latest} back to {@code child}. */
  private final List<Backup> descendants = new ArrayList<>();

  Rewind(StandbyCluster cluster, Backup latest) {
    this.cluster = cluster;
    this.latest = latest;
    ranges = latest.readTaskRanges();
    child = findChild();
  }

  private Backup findChild() {
    String clusterId = cluster.config().clusterId();
    var catalog = new BackupCatalog(latest.store());
    for (Backup backup = latest; ; ) {
      descendants.add(backup);
      TaskDescriptor task = backup.checkpoint().task();
      ParentLink link = task.parent().filter(ParentLink::hasAllRanges).orElse(null);
      if (link == null || task.clusterId().equals(clusterId)) {
        throw new InvalidInputException(
            "cannot rewind: incarnation %s does not continue all ranges of a backup of cluster '%s' in another cluster"
                .formatted(latest.layout().incarnation(), clusterId));
      }
      var parentLayout = new BackupLayout(task.name(), link.incarnation());
      if (catalog.readCheckpoint(parentLayout).task().clusterId().equals(clusterId)) {
        return backup;
      }
      backup =
          backup.dependsOnParent()
              ? backup.openParent()
              : Backup.open(backup.store(), parentLayout, backup.encryption());
    }
  }

  /** Returns the standby that follows from the saved state, once {@code file} is durable. */
  StandbySpec saveChanges(
      StandbySpec requested, StandbyDriver.ChangeFile file, SortResources resources) {
    ParentLink link = child.getParentLink();
    // Without a seed, the standby reads each of them from its start.
    boolean hasBase =
        descendants.stream()
            .allMatch(
                it ->
                    it.dependsOnParent() && it.getEarliestTs() <= it.checkpoint().task().startTs());
    if (hasBase) {
      var _ = child.openParent(); // Authenticates the link.
    }
    RegistryState tasks = cluster.getTasks().readState();
    var _ = removeTask(tasks, link.incarnation()).reserveRestore(requested.toReservation());
    file.checkCreatable();
    // The groups remember each fence, so no later rewind can begin through another destination.
    var parent = new BackupLayout(child.layout().task(), link.incarnation());
    Stream.concat(
            Stream.of(link.incarnation()),
            new BackupCatalog(child.store())
                .readCheckpoint(parent).task().destinations().stream()
                    .map(Destination::parseIncarnation))
        .distinct()
        .forEach(this::fenceRanges);
    RewindKind kind =
        hasBase && hasPublishedWrites(child.openParent())
            ? cluster.store().planRewind(ranges, link.restoredTs())
            : RewindKind.RESEED;
    file.writeChanges(
        consumer -> {
          if (kind == RewindKind.UNDO) {
            exportLaterWrites(link.restoredTs(), resources, consumer);
          } else if (kind == RewindKind.RESEED) {
            exportDifferences(resources, consumer);
          }
        });
    cluster
        .getTasks()
        .updateDestinations(current -> removeTask(current.state(), link.incarnation()));
    var rewind = new StandbySpec.Rewind(kind, file.getPath().toAbsolutePath().toString());
    return kind == RewindKind.RESEED
        ? requested.withRewind(rewind, requested.seedIncarnation(), requested.seedTs())
        : requested.withRewind(rewind, child.layout().incarnation(), link.restoredTs());
  }

  /** Records the removal of {@code member}, and of the other destinations of its task. */
  private static RegistryState removeTask(RegistryState tasks, IncarnationId member) {
    RegistryState next = tasks;
    for (TaskRecord task :
        tasks
            .findTask(member)
            .map(found -> new TaskDestinations(tasks).listCurrent(found.spec()))
            .orElse(List.of())) {
      next = next.setIntent(task.getIncarnation(), TaskIntent.REMOVE);
    }
    return next;
  }

  /**
   * A cluster with the source's ID can have lost entries, or run on new or older disks. So each
   * group must show that it has the log that {@code parent} has published.
   */
  private boolean hasPublishedWrites(Backup parent) {
    Map<GroupId, Lineage> lineages =
        Maps.filterValues(
            parent.checkpoint().publication().map(Publication::lineages).orElse(Map.of()),
            Lineage::isTracked);
    return WriteLosses.of(cluster.metadata()).readState().lossCount() == 0
        && !lineages.isEmpty()
        && lineages.keySet().containsAll(parent.checkpoint().streams().keySet())
        && cluster.store().containsLineages(lineages);
  }

  private void fenceRanges(IncarnationId parent) {
    StandbyStore.Fence fence =
        SuccessorWatch.createFence(
            child.layout().task(), parent, ranges, child.checkpoint().task().clusterId());
    if (!cluster.store().tryFinalizeFence(fence) || cluster.store().drainWrites(fence).isEmpty()) {
      throw new InvalidInputException(
          "cannot rewind: an earlier rewind has replaced the data of incarnation %s; start the standby without --rewind"
              .formatted(parent));
    }
  }

  private void exportLaterWrites(long afterTs, SortResources resources, Consumer<Change> consumer) {
    new BackupReader(child, resources)
        .exportInCommitOrder(
            pages -> cluster.store().listLaterWrites(ranges, afterTs, pages), consumer);
  }

  /** Passes the store's value of each key that differs from the child's earliest state. */
  private void exportDifferences(SortResources resources, Consumer<Change> consumer) {
    PeekingIterator<Map.Entry<Key, ByteString>> rows =
        Iterators.peekingIterator(cluster.store().scanFencedRanges(ranges));
    new BackupReader(child, resources)
        .exportState(
            child.getEarliestTs(),
            ranges,
            expected -> {
              exportRowsBefore(expected.key(), rows, consumer);
              boolean isStored =
                  rows.hasNext() && requireNonNull(rows.peek()).getKey().equals(expected.key());
              ByteString value = isStored ? requireNonNull(rows.next()).getValue() : null;
              if (!Objects.equals(value, expected.value())) {
                consumer.accept(new Change(expected.key(), /* commitTs= */ 0, value));
              }
            });
    exportRowsBefore(Key.MAXIMUM, rows, consumer);
  }

  private static void exportRowsBefore(
      Key endKey, PeekingIterator<Map.Entry<Key, ByteString>> rows, Consumer<Change> consumer) {
    while (rows.hasNext() && requireNonNull(rows.peek()).getKey().compareTo(endKey) < 0) {
      Map.Entry<Key, ByteString> row = requireNonNull(rows.next());
      consumer.accept(new Change(row.getKey(), /* commitTs= */ 0, row.getValue()));
    }
  }
}
