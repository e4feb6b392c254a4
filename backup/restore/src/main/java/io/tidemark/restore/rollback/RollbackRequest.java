package io.tidemark.restore.rollback;

import io.tidemark.api.IncarnationId;
import io.tidemark.restore.read.RecoveryTarget;
import java.util.Optional;

/**
 * The options of one rollback command.
 *
 * @param storageUrl includes any {@code --as-of}
 * @param incarnation the operator's choice, if any
 */
public record RollbackRequest(
    RollbackScope scope,
    RecoveryTarget target,
    String storageUrl,
    Optional<IncarnationId> incarnation) {}
