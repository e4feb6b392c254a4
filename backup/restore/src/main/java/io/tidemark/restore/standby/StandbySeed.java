package io.tidemark.restore.standby;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbyRegistry;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.restore.driver.RestoreDriver;
import io.tidemark.restore.driver.RestoreRequest;
import io.tidemark.restore.operation.OperationRequest;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.runtime.config.ClusterConfig;
import java.util.Optional;

/** The restore or the rewind that fills the ranges of a standby. Each method can be repeated. */
record StandbySeed(ClusterConfig config, StandbyStore target, StandbyRegistry registry) {
  /** Runs or resumes the restore. It fails once the standby has been stopped. */
  void loadRanges(StandbyRecord record) {
    StandbySpec spec = record.spec();
    target.beginStandby(spec.toStandby(), spec.encodeSettings());
    StandbySpec.Rewind rewind = spec.rewind();
    if (rewind != null) {
      target.rewindRanges(spec.toStandby(), rewind.kind());
      if (rewind.kind() != StandbyStore.RewindKind.RESEED) {
        return;
      }
    }
    try (var driver = new RestoreDriver(config)) {
      if (target.readWrittenTimes(spec.toStandby()).maxTs() > 0) {
        var _ = driver.finishLoadedRestore(createRequest(spec));
        return;
      }
      try (StandbyBackup backup = StandbyBackup.open(record)) {
        driver.runRestore(
            backup.store(),
            new RestoreRequest(
                backup.location(), new RecoveryTarget.At(spec.seedTs()), spec.ranges()),
            (_, _) -> checkNotStopped(spec));
      }
    }
  }

  private void checkNotStopped(StandbySpec spec) {
    if (registry
        .findCachedRecord()
        .filter(record -> record.spec().equals(spec))
        .filter(record -> record.phase() != StandbyRecord.Phase.STOPPING)
        .isEmpty()) {
      throw new TidemarkException(spec.id() + " has been stopped");
    }
  }

  /** Finishes the restore if it cannot be aborted any more, and otherwise aborts it. */
  void endRestore(StandbySpec spec) {
    try (var driver = new RestoreDriver(config)) {
      if (driver.finishLoadedRestore(createRequest(spec)).isEmpty()) {
        driver.abortRestores(spec.task(), Optional.of(spec.seedIncarnation()), spec.ranges());
      }
    }
  }

  private static OperationRequest createRequest(StandbySpec spec) {
    return OperationRequest.of(
        spec.task(),
        spec.ranges(),
        Optional.of(spec.seedIncarnation()),
        new RecoveryTarget.At(spec.seedTs()),
        spec.storageUrl());
  }
}
