package io.tidemark.node;

import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** What a node tells and asks the backup that is attached to it. Thread-safe. */
public interface BackupHooks {
  /** Fails every live task, because a group may have lost writes. Throws if it cannot. */
  void failLiveTasks(String reason);

  /** Returns, without I/O, the age of each task's oldest pending upload, by task name. */
  Map<String, Duration> getUploadAges();

  /** Gives the backup a non-blocking test of whether placement has lately found the node slow. */
  void monitorOverload(BooleanSupplier overloadCheck);
}
