package io.tidemark.sidecar;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.Lease;
import io.tidemark.api.ProtocolVersion;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LeaseRecorderTest {
  private static final long LIVE_ID = 5;
  private static final long ENDED_ID = 6;
  private static final List<Change> CHANGES =
      Stream.of(LIVE_ID, ENDED_ID, 0L, LIVE_ID)
          .map(id -> new Change(Key.ofUtf8("key"), 1, ByteString.EMPTY, Lease.ofId(id)))
          .toList();

  private final Queue<Long> requestedIds = new ConcurrentLinkedQueue<>();

  @Test
  void readsTheTtlOfEachLeaseOnce() {
    assertThat(completeLeases(ProtocolVersion.V4))
        .extracting(Change::lease)
        .containsExactly(
            new Lease(LIVE_ID, 15), Lease.ofId(ENDED_ID), Lease.NONE, new Lease(LIVE_ID, 15));
    assertThat(requestedIds).containsExactlyInAnyOrder(LIVE_ID, ENDED_ID);
  }

  @Test
  void recordsNoLeaseBeforeTheUpgradeIsComplete() {
    assertThat(completeLeases(ProtocolVersion.V3))
        .hasSameSizeAs(CHANGES)
        .allMatch(change -> change.lease() == null);
  }

  private List<Change> completeLeases(ProtocolVersion version) {
    return new LeaseRecorder(this::readTtlSeconds, () -> version).completeLeases(CHANGES);
  }

  private OptionalLong readTtlSeconds(long id) {
    requestedIds.add(id);
    return id == LIVE_ID ? OptionalLong.of(15) : OptionalLong.empty();
  }
}
