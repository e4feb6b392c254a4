package io.tidemark.simulation.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tidemark.engine.GroupStateMachine;
import io.tidemark.engine.proto.CommandBatch;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.engine.watermark.FloorTracker;
import io.tidemark.engine.watermark.Floors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One node's copy of a group. It has applied some prefix of the group's log. */
public final class Replica {
  private final Group group;
  private final String node;
  private final MachineFactory machineFactory;
  private GroupStateMachine machine;
  private int appliedCount;
  private FloorTracker floorTracker = new FloorTracker();
  private final NavigableMap<Integer, Floors> floorsByEntryCount = new TreeMap<>();

  Replica(Group group, String node, MachineFactory machineFactory) {
    this.machineFactory = machineFactory;
    this.group = group;
    this.node = node;
    machine = openMachine();
  }

  public Group getGroup() {
    return group;
  }

  public String getNode() {
    return node;
  }

  public GroupStateMachine getMachine() {
    return machine;
  }

  /** Returns the latest floors whose closing entry this replica has applied. */
  public Floors getFloors() {
    Map.Entry<Integer, Floors> entry = floorsByEntryCount.floorEntry(appliedCount);
    return entry == null ? Floors.NONE : entry.getValue();
  }

  FloorTracker getFloorTracker() {
    return floorTracker;
  }

  void addFloors(int entryCount, Floors floors) {
    floorsByEntryCount.put(entryCount, floors);
  }

  int getAppliedCount() {
    return appliedCount;
  }

  List<CommandResult> applyEntry(CommandBatch batch) {
    appliedCount++;
    return machine.applyBatch(appliedCount, batch);
  }

  /** Loses all state, and starts again from a snapshot of {@code source}, which may be itself. */
  void restartFrom(Replica source, Path scratchDirectory) {
    try {
      Path snapshot = Files.createTempDirectory(scratchDirectory, "snapshot");
      source.machine.startSnapshot(snapshot).run();
      machine.close();
      floorTracker = new FloorTracker();
      floorsByEntryCount.clear();
      machine = openMachine();
      machine.loadSnapshot(snapshot);
      appliedCount = source.appliedCount;
      MoreFiles.deleteRecursively(snapshot, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private GroupStateMachine openMachine() {
    try {
      return machineFactory.openMachine(group.getId());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
