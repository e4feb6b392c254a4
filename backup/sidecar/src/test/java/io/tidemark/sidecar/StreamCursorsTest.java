package io.tidemark.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import org.junit.jupiter.api.Test;

class StreamCursorsTest {
  @Test
  void readsFirstFormat() {
    String json =
        """
        {"streams":{"a1/1":{"first":100,"last":300},"b2/1":{"first":200,"last":200}}}
        """;
    StreamCursors cursors =
        DocumentCodec.decodeDocument("stream-cursors", json.getBytes(UTF_8), StreamCursors.class);
    var kept = new IncarnationId("a1");
    var ended = new IncarnationId("b2");

    assertThat(cursors.findStream(kept, new GroupId(1))).contains(new OffsetRange(100, 300));
    assertThat(cursors.removeStreams(ended::equals).streams()).containsOnlyKeys("a1/1");
  }
}
