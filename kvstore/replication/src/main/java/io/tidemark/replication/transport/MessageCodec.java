package io.tidemark.replication.transport;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.tidemark.api.GroupId;
import io.tidemark.replication.proto.GetMemberStateRequest;
import io.tidemark.replication.proto.MemberState;
import io.tidemark.replication.proto.RaftMethod;
import io.tidemark.replication.proto.RaftRequest;
import io.tidemark.replication.proto.RaftResponse;
import java.util.OptionalLong;
import java.util.zip.CRC32C;

/** Converts the messages of each Raft method to and from the transport's envelopes. */
@SuppressWarnings("ImmutableEnumChecker") // Protobuf messages are immutable.
enum MessageCodec {
  APPEND_ENTRIES(
      RaftMethod.RAFT_METHOD_APPEND_ENTRIES,
      AppendEntriesRequest.getDefaultInstance(),
      AppendEntriesResponse.getDefaultInstance()),
  REQUEST_VOTE(
      RaftMethod.RAFT_METHOD_REQUEST_VOTE,
      RequestVoteRequest.getDefaultInstance(),
      RequestVoteResponse.getDefaultInstance()),
  TIMEOUT_NOW(
      RaftMethod.RAFT_METHOD_TIMEOUT_NOW,
      TimeoutNowRequest.getDefaultInstance(),
      TimeoutNowResponse.getDefaultInstance()),
  INSTALL_SNAPSHOT(
      RaftMethod.RAFT_METHOD_INSTALL_SNAPSHOT,
      InstallSnapshotRequest.getDefaultInstance(),
      InstallSnapshotResponse.getDefaultInstance()),
  GET_FILE(
      RaftMethod.RAFT_METHOD_GET_FILE,
      GetFileRequest.getDefaultInstance(),
      GetFileResponse.getDefaultInstance()),
  GET_MEMBER_STATE(
      RaftMethod.RAFT_METHOD_GET_MEMBER_STATE,
      GetMemberStateRequest.getDefaultInstance(),
      MemberState.getDefaultInstance());

  private final RaftMethod method;
  private final Message requestPrototype;
  private final Message responsePrototype;

  MessageCodec(RaftMethod method, Message requestPrototype, Message responsePrototype) {
    this.method = method;
    this.requestPrototype = requestPrototype;
    this.responsePrototype = responsePrototype;
  }

  static MessageCodec forRequest(Message request) {
    for (MessageCodec codec : values()) {
      if (codec.requestPrototype.getClass().isInstance(request)) {
        return codec;
      }
    }
    throw new IllegalArgumentException("unsupported request type: " + request.getClass().getName());
  }

  static Message decodeRequest(RaftRequest envelope) throws InvalidProtocolBufferException {
    for (MessageCodec codec : values()) {
      if (codec.method == envelope.getMethod()) {
        checkPayload(envelope.getPayload(), envelope.getPayloadChecksum());
        return parsePayload(codec.requestPrototype, envelope.getPayload());
      }
    }
    throw new InvalidProtocolBufferException("unknown method: " + envelope.getMethodValue());
  }

  static RaftResponse encodeResponse(long callId, PeerResponse response) {
    RaftResponse.Builder envelope =
        RaftResponse.newBuilder()
            .setCallId(callId)
            .setIsInstallingSnapshot(response.isInstallingSnapshot())
            .setRejoinTerm(response.rejoinTerm());
    response.appliedIndex().ifPresent(envelope::setAppliedIndex);
    ByteString payload = response.message().toByteString();
    return response.message() instanceof ErrorResponse
        ? envelope.setError(payload).build()
        : envelope.setPayload(payload).setPayloadChecksum(computeChecksum(payload)).build();
  }

  RaftRequest encodeRequest(long callId, GroupId group, Message request) {
    ByteString payload = request.toByteString();
    return RaftRequest.newBuilder()
        .setCallId(callId)
        .setGroup(group.value())
        .setMethod(method)
        .setPayload(payload)
        .setPayloadChecksum(computeChecksum(payload))
        .build();
  }

  PeerResponse decodeResponse(RaftResponse envelope) throws InvalidProtocolBufferException {
    checkPayload(envelope.getPayload(), envelope.getPayloadChecksum());
    return new PeerResponse(
        envelope.hasError()
            ? ErrorResponse.parseFrom(envelope.getError())
            : parsePayload(responsePrototype, envelope.getPayload()),
        envelope.hasAppliedIndex()
            ? OptionalLong.of(envelope.getAppliedIndex())
            : OptionalLong.empty(),
        envelope.getIsInstallingSnapshot(),
        envelope.getRejoinTerm());
  }

  /** Without TLS, only TCP's 16-bit checksum would keep a damaged entry out of a log. */
  private static void checkPayload(ByteString payload, int expectedChecksum)
      throws InvalidProtocolBufferException {
    if (computeChecksum(payload) != expectedChecksum) {
      throw new InvalidProtocolBufferException("the payload does not match its checksum");
    }
  }

  private static int computeChecksum(ByteString payload) {
    var checksum = new CRC32C();
    payload.asReadOnlyByteBufferList().forEach(checksum::update);
    return (int) checksum.getValue();
  }

  /** Parses without copying the entry data or file content inside {@code payload}. */
  private static Message parsePayload(Message prototype, ByteString payload)
      throws InvalidProtocolBufferException {
    CodedInputStream input = payload.newCodedInput();
    input.enableAliasing(true);
    return prototype.getParserForType().parseFrom(input);
  }
}
