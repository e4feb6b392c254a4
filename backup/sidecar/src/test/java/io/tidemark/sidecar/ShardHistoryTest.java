package io.tidemark.sidecar;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.runtime.text.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardHistoryTest {
  @Test
  void readsTheStoredDocument() {
    String json =
        "{\"origin_ts\":0,\"history_id\":\"ab\",\"closed_ts\":300,\"positions\":[\"AQ==\"]}";
    var watermark = new SourceWatermark("ab", 300, List.of(ByteString.copyFrom(new byte[] {1})));

    assertThat(Json.MAPPER.readValue(json, ShardHistory.State.class).toWatermark())
        .isEqualTo(watermark);
    assertThat(Json.MAPPER.writeValueAsString(ShardHistory.State.of(0, watermark))).isEqualTo(json);
  }
}
