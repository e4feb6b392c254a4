package io.tidemark.restore.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class LogicalProgressTest {
  private static final String TEXT =
      """
      {"format_version":1,"incarnation":"a1","timestamp":300,"namespaces":["shop.*"],"request":"","stage":"loading","written_key_hex":"0002"}\
      """;

  @Test
  void serializesToTheTextThatItWasParsedFrom() {
    assertThat(LogicalProgress.parse(TEXT).toJson()).isEqualTo(TEXT);
  }

  @Test
  void refusesAnotherVersionTimeOrNamespace() {
    assertThatThrownBy(() -> LogicalProgress.parse(TEXT.replace(":1,", ":2,")))
        .hasMessageContaining("another release");
    for (String other :
        List.of(
            TEXT.replace("300", "301"), TEXT.replace("shop", "bank"), TEXT.replace("a1", "a2"))) {
      assertThatThrownBy(
              () -> LogicalProgress.parse(TEXT).checkResumedBy(LogicalProgress.parse(other)))
          .hasMessageContaining("--incarnation a1 --to 300 --namespace shop.*");
    }
  }
}
