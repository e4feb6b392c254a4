package io.tidemark.cli.logging;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import com.google.common.base.CharMatcher;
import io.tidemark.runtime.text.Json;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.event.KeyValuePair;

/** The form of a log event. A message cannot start a new line in either, whatever it quotes. */
public enum LogFormat {
  /** One line per event, followed by the stack trace if there is one. */
  TEXT {
    @Override
    String formatEvent(ILoggingEvent event) {
      String logger = event.getLoggerName().substring(event.getLoggerName().lastIndexOf('.') + 1);
      var line =
          new StringBuilder(
              "%s %-5s [%s] %s: %s"
                  .formatted(
                      formatTime(event),
                      event.getLevel(),
                      event.getThreadName(),
                      logger,
                      event.getFormattedMessage()));
      listFields(event).forEach(field -> line.append(' ').append(field));
      return CharMatcher.javaIsoControl().replaceFrom(line, ' ')
          + "\n"
          + ThrowableProxyUtil.asString(event.getThrowableProxy());
    }
  },

  /** One JSON object per line, in which every value is a string. */
  JSON {
    @Override
    String formatEvent(ILoggingEvent event) {
      Map<String, String> fields = new LinkedHashMap<>();
      fields.put("time", formatTime(event));
      fields.put("level", event.getLevel().toString());
      fields.put("thread", event.getThreadName());
      fields.put("logger", event.getLoggerName());
      fields.put("message", event.getFormattedMessage());
      if (event.getThrowableProxy() != null) {
        fields.put("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
      }
      listFields(event)
          .forEach(field -> fields.putIfAbsent(field.key, String.valueOf(field.value)));
      return Json.MAPPER.writeValueAsString(fields) + "\n";
    }
  };

  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(/* fractionalDigits= */ 3).toFormatter();

  abstract String formatEvent(ILoggingEvent event);

  Encoder<ILoggingEvent> createEncoder() {
    var encoder = new LayoutWrappingEncoder<ILoggingEvent>();
    encoder.setCharset(UTF_8);
    encoder.setLayout(
        new LayoutBase<>() {
          @Override
          public String doLayout(ILoggingEvent event) {
            return formatEvent(event);
          }
        });
    encoder.start();
    return encoder;
  }

  private static String formatTime(ILoggingEvent event) {
    return TIME_FORMAT.format(event.getInstant());
  }

  private static List<KeyValuePair> listFields(ILoggingEvent event) {
    return requireNonNullElse(event.getKeyValuePairs(), List.of());
  }
}
