package io.tidemark.archive.audit;

import com.google.common.base.CharMatcher;
import java.time.Instant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One command.
 *
 * @param actor the name in the caller's certificate or, for a command that needs only storage, the
 *     operating-system user
 * @param command the command, such as {@code task pause}
 * @param outcome what the command did, or why it was refused
 */
public record AuditEntry(
    Instant time, String actor, String command, String task, String incarnation, String outcome) {
  private static final Logger logger = LoggerFactory.getLogger("io.tidemark.audit");

  /** Writes the entry to this process's log. */
  public void logEntry() {
    logger
        .atInfo()
        .addKeyValue("actor", actor)
        .addKeyValue("command", command)
        .addKeyValue("task", task)
        .addKeyValue("incarnation", incarnation)
        // The text of a refusal can quote input, which must not forge a log line.
        .addKeyValue("outcome", CharMatcher.javaIsoControl().replaceFrom(outcome, ' '))
        .log("audit");
  }
}
