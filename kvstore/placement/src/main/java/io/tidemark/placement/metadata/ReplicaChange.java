package io.tidemark.placement.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A change of a group's Raft membership that placement has planned and that the group's leader has
 * not yet confirmed.
 *
 * @param joiningNode the replica that is being added, if any
 * @param departingNode the replica that is being removed, if any; it keeps its data until then
 * @param lostNodes former replicas that an operator has declared permanently lost, or the only
 *     replica if its intact disk is lost
 * @param lossEvidence accompanies {@code lostNodes}, except before protocol version 2
 */
public record ReplicaChange(
    @Nullable String joiningNode,
    @Nullable String departingNode,
    Set<String> lostNodes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LossEvidence lossEvidence) {
  public ReplicaChange {
    lostNodes = Set.copyOf(lostNodes);
  }
}
