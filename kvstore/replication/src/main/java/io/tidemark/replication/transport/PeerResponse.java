package io.tidemark.replication.transport;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.google.protobuf.Message;
import java.util.OptionalLong;

/**
 * A member's answer to one call.
 *
 * @param message the method's response, or an {@link ErrorResponse}
 * @param appliedIndex the member's last applied entry; empty unless it runs and has rejoined
 * @param isInstallingSnapshot whether the member has yet to answer an InstallSnapshot call
 * @param rejoinTerm with a vote, the first term after the last leaderless rejoin that the member
 *     knows of; otherwise 0
 */
public record PeerResponse(
    Message message, OptionalLong appliedIndex, boolean isInstallingSnapshot, long rejoinTerm) {
  public PeerResponse(Message message, OptionalLong appliedIndex, boolean isInstallingSnapshot) {
    this(message, appliedIndex, isInstallingSnapshot, /* rejoinTerm= */ 0);
  }

  public static PeerResponse ofError(RaftError error, String description) {
    return new PeerResponse(
        ErrorResponse.newBuilder().setErrorCode(error.getNumber()).setErrorMsg(description).build(),
        OptionalLong.empty(),
        /* isInstallingSnapshot= */ false);
  }
}
