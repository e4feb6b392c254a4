package io.tidemark.coordinator.subscription;

import static io.tidemark.coordinator.Fixtures.createReport;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.coordinator.Fixtures;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReportValidatorTest {
  private final AtomicLong boundTs = new AtomicLong(100);
  private final ReportValidator validator = new ReportValidator(Fixtures.INCARNATION, boundTs::get);

  @Test
  void rejectsTimestampUntilTheBoundReachesIt() {
    validator.checkReport(createReport(1, 100));
    assertThatThrownBy(() -> validator.checkReport(createReport(2, 101)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("none above 100");

    boundTs.set(101);
    validator.checkReport(createReport(2, 101));
  }

  @Test
  void rejectsFinalWatermarkAboveTheBound() {
    FlushReport report = createReport(1, 90, new FinalWatermark(KeyRange.ALL, 101, List.of()));

    assertThatThrownBy(() -> validator.checkReport(report))
        .isInstanceOf(InvalidInputException.class);
  }

  @Test
  void rejectsAnotherIncarnation() {
    var otherValidator = new ReportValidator(new IncarnationId("second"), boundTs::get);

    assertThatThrownBy(() -> otherValidator.checkReport(createReport(1, 90)))
        .hasMessage("report is for incarnation first; expected second");
  }
}
