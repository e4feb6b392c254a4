package io.tidemark.sidecar;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.source.ShardDirectory;
import io.tidemark.runtime.text.Json;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class DirectoryHistoryTest {
  @Test
  void readsAndWritesTheStoredDocument() {
    String text =
        """
        {"origin_ts":100,"closed_ts":300,"shards":[{"group":2,"start_key_hex":"0002","end_key_hex":"0003","added_ts":200,"removed_ts":null,"name":"s0","address":"s0/host:27018"}]}\
        """;
    var shard =
        new io.tidemark.api.source.Shard(
            new GroupId(2),
            KeyRange.ofPrefix(Key.parseHex("0002")),
            200,
            OptionalLong.empty(),
            "s0",
            "s0/host:27018");
    var directory = new ShardDirectory(300, List.of(shard), 100);

    assertThat(Json.MAPPER.readValue(text, DirectoryHistory.State.class).toDirectory())
        .isEqualTo(directory);
    assertThat(Json.MAPPER.writeValueAsString(DirectoryHistory.State.of(directory)))
        .isEqualTo(text);
  }
}
