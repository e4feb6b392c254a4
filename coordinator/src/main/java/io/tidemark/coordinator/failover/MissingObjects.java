package io.tidemark.coordinator.failover;

import io.tidemark.api.IncarnationId;
import java.util.List;

/**
 * What the owner's storage location lacks of one incarnation.
 *
 * @param objectNames one object of each leader whose uploads the owner cannot find
 * @param foundLeaderCount the number of the other leaders
 */
public record MissingObjects(
    IncarnationId incarnation, List<String> objectNames, int foundLeaderCount) {}
