package io.tidemark.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ApplyPacerTest {
  private static final long COMMITTED_INDEX = 9;

  private final ApplyPacer pacer = new ApplyPacer();

  @Test
  void defersAtMostFourEntries() {
    assertThat(LongStream.range(0, 7).map(nowNanos -> paceRequest(1, 10, nowNanos)))
        .containsExactly(COMMITTED_INDEX, 0L, 0L, 0L, 0L, COMMITTED_INDEX, 0L);
  }

  @Test
  void neverDefersHeartbeatLargeAppendOrAppendAfterTheInterval() {
    assertThat(paceRequest(1, 10, 0)).isEqualTo(COMMITTED_INDEX);

    assertThat(paceRequest(0, 0, 1)).isEqualTo(COMMITTED_INDEX);
    assertThat(paceRequest(1, ApplyPacer.MAX_DEFERRED_APPEND_BYTES + 1, 2))
        .isEqualTo(COMMITTED_INDEX);
    assertThat(paceRequest(1, 10, 2 + ApplyPacer.INTERVAL_NANOS)).isEqualTo(COMMITTED_INDEX);
  }

  /** Returns the commit index that the follower sees. */
  private long paceRequest(int entryCount, int byteCount, long nowNanos) {
    var entry = EntryMeta.newBuilder().setTerm(1).setType(EntryType.ENTRY_TYPE_DATA).build();
    var request =
        AppendEntriesRequest.newBuilder()
            .setGroupId("group")
            .setServerId("leader")
            .setPeerId("follower")
            .setTerm(1)
            .setPrevLogTerm(1)
            .setPrevLogIndex(COMMITTED_INDEX)
            .setCommittedIndex(COMMITTED_INDEX)
            .addAllEntries(Collections.nCopies(entryCount, entry))
            .setData(ByteString.copyFrom(new byte[byteCount]));
    return pacer.paceRequest(request.build(), nowNanos).getCommittedIndex();
  }
}
