package io.tidemark.simulation.cluster;

import io.tidemark.api.GroupId;
import io.tidemark.engine.GroupStateMachine;
import java.io.IOException;

/** Opens an empty state machine, in memory or on RocksDB. */
@FunctionalInterface
public interface MachineFactory {
  GroupStateMachine openMachine(GroupId group) throws IOException;
}
