package io.tidemark.backupadapter;

import io.tidemark.metadata.MetadataClient;
import io.tidemark.node.BackupHooks;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.WriteLosses;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Answers the questions that nodes and placement servers have about tasks and restores. */
public final class RegistryHooks implements BackupHooks {
  private final TaskRegistry registry;
  private final WriteLosses writeLosses;
  private volatile Supplier<Map<String, Duration>> uploadAges = Map::of;
  private volatile BooleanSupplier overloadCheck = () -> false;

  RegistryHooks(MetadataClient metadata) {
    registry = TaskRegistry.of(metadata);
    writeLosses = WriteLosses.of(metadata);
  }

  public static boolean isRestoring(MetadataClient metadata) {
    return TaskRegistry.of(metadata).readState().restores().stream()
        .anyMatch(restore -> restore.isActive() && !restore.isStandby());
  }

  @Override
  public void failLiveTasks(String reason) {
    writeLosses.recordLoss();
    registry
        .readState()
        .listLiveIncarnations()
        .forEach(incarnation -> registry.failTask(incarnation, reason));
  }

  @Override
  public Map<String, Duration> getUploadAges() {
    return uploadAges.get();
  }

  @Override
  public void monitorOverload(BooleanSupplier overloadCheck) {
    this.overloadCheck = overloadCheck;
  }

  boolean isOverloaded() {
    return overloadCheck.getAsBoolean();
  }

  void monitorUploads(Supplier<Map<String, Duration>> uploadAges) {
    this.uploadAges = uploadAges;
  }
}
