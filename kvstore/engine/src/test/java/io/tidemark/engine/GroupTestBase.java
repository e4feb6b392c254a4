package io.tidemark.engine;

import com.google.common.collect.Lists;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CreateRegions;
import io.tidemark.engine.storage.RowIterator;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.storage.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Opens replicas on RocksDB for a test, and closes them after it. */
abstract class GroupTestBase {
  @TempDir Path directory;

  private final StoreResources resources = new StoreResources(8 << 20, 64 << 20, 64);
  private final List<GroupStateMachine> machines = new ArrayList<>();
  private final Map<TestGroup, Storage> storageByGroup = new HashMap<>();

  TestGroup openGroup(int id, KeyRange... regions) throws IOException {
    Storage storage = resources.createStorage(Files.createTempDirectory(directory, "replica"));
    var group = new TestGroup(id, new GroupStateMachine(new GroupId(id), storage));
    machines.add(group.machine());
    storageByGroup.put(group, storage);
    var command =
        CreateRegions.newBuilder()
            .addAllRanges(Lists.transform(List.of(regions), KeyRange::toMessage));
    group.applyCommands(Command.newBuilder().setCreateRegions(command).build());
    return group;
  }

  Path saveSnapshot(TestGroup group) throws IOException {
    Path snapshot = Files.createTempDirectory(directory, "snapshot");
    group.machine().startSnapshot(snapshot).run();
    return snapshot;
  }

  /** Returns another replica of the group, started from a snapshot. */
  TestGroup copyReplica(TestGroup group) throws IOException {
    TestGroup copy = openGroup(group.id());
    copy.machine().loadSnapshot(saveSnapshot(group));
    return copy;
  }

  int countRows(TestGroup group, Table table) {
    int rowCount = 0;
    try (RowIterator rows = storageByGroup.get(group).openIterator(table, List.of(KeyRange.ALL))) {
      while (rows.advanceRow()) {
        rowCount++;
      }
    }
    return rowCount;
  }

  @AfterEach
  void closeGroups() {
    machines.forEach(GroupStateMachine::close);
    resources.close();
  }
}
