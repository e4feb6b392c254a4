package io.tidemark.metadata.server;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The JSON messages of the vote gate. See {@link ElectionPort}. */
final class PeerMessages {
  private PeerMessages() {}

  /** An operator's request has no {@code recipientId}. */
  record Envelope(String clusterId, @Nullable Integer recipientId, Request request) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = PollRequest.class, name = "poll"),
    @JsonSubTypes.Type(value = StoreRecord.class, name = "store_record"),
    @JsonSubTypes.Type(value = GetRun.class, name = "get_run"),
    @JsonSubTypes.Type(value = FindRun.class, name = "find_run"),
    @JsonSubTypes.Type(value = GetLastRun.class, name = "get_last_run"),
    @JsonSubTypes.Type(value = IsStartingToLead.class, name = "is_starting_to_lead"),
    @JsonSubTypes.Type(value = GetStatus.class, name = "get_status"),
    @JsonSubTypes.Type(value = OverrideGate.class, name = "override")
  })
  sealed interface Request {}

  /** Consumes the sender's shutdown record, and is answered by a {@link PollResponse}. */
  record PollRequest(int senderId, UUID runId) implements Request {}

  /** Has an effect only while {@code version} is that of the latest {@link PollResponse}. */
  record StoreRecord(int senderId, UUID version, VoterState disk) implements Request {}

  /** Is answered by the ID of the recipient's run. */
  record GetRun() implements Request {}

  /** Makes the recipient send {@link GetRun} to its configured address of {@code serverId}. */
  record FindRun(int serverId) implements Request {}

  /**
   * The answer to {@link FindRun} and {@link GetLastRun}.
   *
   * @param runId null if nothing answers at {@code address}
   * @param supersededRunId the run of the asking follower or of its leader, if it has lost its
   *     address
   */
  record FoundRun(String address, @Nullable UUID runId, @Nullable UUID supersededRunId) {}

  /**
   * Is answered at once, by the last {@link FoundRun} for {@code serverId} that had a run.
   *
   * @param follower set if that server sends the request to its leader. It is no request of its
   *     own, because a leader of release 0.6.0 must answer too, and ignores only unknown fields.
   */
  record GetLastRun(int serverId, @Nullable FollowerRun follower) implements Request {}

  /** A follower's run, and the runs of other servers that it knows to have lost their address. */
  record FollowerRun(UUID runId, Set<UUID> supersededRunIds) {}

  /**
   * Asks whether the recipient is a candidate in that round, and has yet to open its quorum port.
   */
  record IsStartingToLead(long electionRound) implements Request {}

  record GetStatus() implements Request {}

  record OverrideGate() implements Request {}

  /**
   * The answer to a {@link PollRequest}.
   *
   * @param electingState the peer's state, or null while it leads or follows
   */
  record PollResponse(
      @Nullable VoterState electingState, @Nullable VoterState shutdownRecord, UUID version) {}
}
