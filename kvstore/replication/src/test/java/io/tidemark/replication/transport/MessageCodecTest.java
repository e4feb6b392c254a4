package io.tidemark.replication.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.GroupId;
import io.tidemark.replication.proto.GetMemberStateRequest;
import io.tidemark.replication.proto.MemberState;
import io.tidemark.replication.proto.RaftRequest;
import io.tidemark.replication.proto.RaftResponse;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  private static final MessageCodec CODEC = MessageCodec.GET_MEMBER_STATE;

  @Test
  void refusesADamagedRequestAndOneWithoutAChecksum() throws InvalidProtocolBufferException {
    var request = GetMemberStateRequest.newBuilder().setIsTrialVote(true).build();
    RaftRequest envelope = CODEC.encodeRequest(1, new GroupId(1), request);

    assertThat(MessageCodec.decodeRequest(envelope)).isEqualTo(request);
    assertThatThrownBy(
            () -> MessageCodec.decodeRequest(envelope.toBuilder().clearPayloadChecksum().build()))
        .hasMessage("the payload does not match its checksum");
    assertThatThrownBy(
            () -> MessageCodec.decodeRequest(envelope.toBuilder().clearPayload().build()))
        .hasMessage("the payload does not match its checksum");
  }

  @Test
  void refusesADamagedResponse() {
    var state = MemberState.newBuilder().setTerm(2);
    RaftResponse.Builder envelope =
        MessageCodec.encodeResponse(1, new PeerResponse(state.build(), OptionalLong.empty(), false))
            .toBuilder()
            .setPayload(state.setTerm(3).build().toByteString());

    assertThatThrownBy(() -> CODEC.decodeResponse(envelope.build()))
        .hasMessage("the payload does not match its checksum");
  }
}
