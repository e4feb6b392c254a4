package io.tidemark.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.LoggingEvent;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.slf4j.event.KeyValuePair;

class LogFormatTest {
  @Test
  void textKeepsMessageOnOneLine() {
    assertThat(LogFormat.TEXT.formatEvent(createEvent()))
        .isEqualTo("2027-01-08T02:00:00.000Z INFO  [main] Agent: first second task=\"payments\"\n");
  }

  @Test
  void jsonHasFieldsAtTopLevel() {
    assertThat(LogFormat.JSON.formatEvent(createEvent()))
        .isEqualTo(
            """
            {"time":"2027-01-08T02:00:00.000Z","level":"INFO","thread":"main",\
            "logger":"io.tidemark.Agent","message":"first\\nsecond","task":"payments"}
            """);
  }

  private static LoggingEvent createEvent() {
    var event = new LoggingEvent();
    event.setInstant(Instant.parse("2027-01-08T02:00:00Z"));
    event.setLevel(Level.INFO);
    event.setThreadName("main");
    event.setLoggerName("io.tidemark.Agent");
    event.setMessage("first\nsecond");
    event.addKeyValuePair(new KeyValuePair("task", "payments"));
    return event;
  }
}
