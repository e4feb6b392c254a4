package io.tidemark.testkit.checker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.StateChecksum;
import io.tidemark.testkit.recording.TenantEvent;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TenantCheckerTest {
  @Test
  void reportsOnlyTheReadThatSeesPartOfARollback() {
    StateChecksum badA = computeChecksum("a", "bad");
    StateChecksum badB = computeChecksum("b", "bad");
    StateChecksum goodA = computeChecksum("a", "good");
    var findings = new Findings();

    TenantChecker.checkReads(
        List.of(
            new TenantEvent(10, Map.of("a", "bad", "b", "bad"), null),
            createRead(19, badA.plus(badB)),
            createRead(20, goodA),
            createRead(21, goodA.plus(badB)),
            new TenantEvent(20, Map.of("a", "good", "b", ""), null)),
        findings);

    assertThat(findings.getViolations()).singleElement().asString().contains(" at 21;");
  }

  private static TenantEvent createRead(long timestamp, StateChecksum checksum) {
    return new TenantEvent(timestamp, Map.of(), checksum.toString());
  }

  private static StateChecksum computeChecksum(String key, String value) {
    return StateChecksum.of(key.getBytes(UTF_8), value.getBytes(UTF_8));
  }
}
