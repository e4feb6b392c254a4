package io.tidemark.engine.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.engine.proto.LockState;
import org.junit.jupiter.api.Test;

class LockTest {
  @Test
  void loadedLocksShareTheirPrimaryKey() {
    assertThat(loadLock("first").primaryKey()).isSameAs(loadLock("second").primaryKey());
  }

  private static Lock loadLock(String key) {
    var info =
        LockInfo.newBuilder()
            .setKey(ByteString.copyFromUtf8(key))
            .setPrimaryKey(ByteString.copyFromUtf8("primary"))
            .setPrimaryGroup(1);
    return Lock.fromMessage(LockState.newBuilder().setInfo(info).build());
  }
}
