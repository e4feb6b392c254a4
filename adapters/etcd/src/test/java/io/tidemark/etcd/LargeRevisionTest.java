package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.etcd.proto.TxnRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A range delete whose response needs fragments, because large values follow it. */
class LargeRevisionTest {
  private static final int DELETE_COUNT = 20_000;
  private static final Optional<ByteString> VALUE = Optional.of(ByteString.copyFromUtf8("value"));
  private static final Map<Key, Optional<ByteString>> expectedWrites = new HashMap<>();

  @AutoClose private static EtcdCluster etcd;
  private static long deleteRevision;

  @BeforeAll
  static void deleteRange(@TempDir Path directory) throws IOException {
    etcd = new EtcdCluster(directory, 1, "--max-txn-ops=1000");
    Map<Key, Optional<ByteString>> writes = new HashMap<>();
    for (int index = 0; index < DELETE_COUNT; index++) {
      Key key = Key.ofUtf8("deleted/%0500d".formatted(index));
      expectedWrites.put(key, Optional.empty());
      writes.put(key, VALUE);
      if (writes.size() == 1000) {
        etcd.commitWrites(writes);
        writes.clear();
      }
    }
    etcd.commitWrites(Map.of(Key.ofUtf8("kept"), VALUE, Key.ofUtf8("updated"), VALUE));
    var request = TxnRequest.newBuilder();
    request
        .addSuccessBuilder()
        .getDeleteRangeBuilder()
        .setKey(ByteString.copyFromUtf8("deleted/"))
        .setRangeEnd(ByteString.copyFromUtf8("deleted0"));
    for (String key : List.of("created", "updated", "zcreated")) {
      request.addSuccessBuilder().getPutBuilder().setKey(ByteString.copyFromUtf8(key));
      expectedWrites.put(Key.ofUtf8(key), Optional.of(ByteString.EMPTY));
    }
    deleteRevision = etcd.commitTransaction(request.build());
    var largeValue = Optional.of(ByteString.copyFrom(new byte[1 << 20]));
    for (int count = 0; count < EtcdClient.MAX_WATCH_RESPONSE_BYTES >> 20; count++) {
      etcd.commitWrites(Map.of(Key.ofUtf8("large"), largeValue));
    }
  }

  @Test
  void readsTheDeleteAndTheNextRevision() {
    try (ChangeSource source = new EtcdAdapter().openSource(etcd.getUrl());
        CommitReader reader = openReader(source, deleteRevision - 2)) {
      long untilRevision = deleteRevision + 1;

      assertThat(reader.readCommit(untilRevision).orElseThrow().writes()).hasSize(2);
      assertThat(reader.readCommit(untilRevision).orElseThrow().writes()).isEqualTo(expectedWrites);
      assertThat(reader.readCommit(untilRevision).orElseThrow().writes())
          .containsOnlyKeys(Key.ofUtf8("large"));
    }
  }

  @Test
  void readersShareOneCopyOfTheDeletedKeys() {
    var revisions = new LargeRevisions(Long.MAX_VALUE);
    try (var client = new EtcdClient(EtcdUrl.parse(etcd.getUrl()))) {
      client.readHeader(deleteRevision);

      assertThat(revisions.readRevision(client.pinMember(), deleteRevision))
          .isSameAs(revisions.readRevision(client.pinMember(), deleteRevision));
    }
  }

  @Test
  void stallsWithAReasonIfTheDeleteExceedsTheHeap() {
    try (var source = new EtcdSource(new EtcdClient(EtcdUrl.parse(etcd.getUrl())), 1 << 20)) {
      for (int attempt = 0; attempt < 2; attempt++) {
        try (CommitReader reader = openReader(source, deleteRevision - 1)) {
          assertThatThrownBy(() -> reader.readCommit(deleteRevision))
              .isInstanceOf(UnavailableException.class)
              .hasMessageContainingAll("deletes " + DELETE_COUNT + " keys", "-Xmx");
        }
      }
    }
  }

  /** Expected to fail: a commit is passed on whole, so all its keys must fit into the heap. */
  @Test
  void knownIssueReadsADeleteThatExceedsTheHeap() {
    try (var source = new EtcdSource(new EtcdClient(EtcdUrl.parse(etcd.getUrl())), 1 << 20);
        CommitReader reader = openReader(source, deleteRevision - 1)) {
      assertThatThrownBy(
              () ->
                  assertThatCode(() -> reader.readCommit(deleteRevision))
                      .doesNotThrowAnyException())
          .isInstanceOf(AssertionError.class)
          .hasMessageContaining("deletes " + DELETE_COUNT + " keys");
    }
  }

  private static CommitReader openReader(ChangeSource source, long afterRevision) {
    return source.openReader(0, etcd.createUnmarkedWatermark(afterRevision));
  }
}
