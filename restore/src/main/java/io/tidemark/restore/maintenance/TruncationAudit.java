package io.tidemark.restore.maintenance;

import io.tidemark.restore.catalog.Backup;
import io.tidemark.runtime.Json;
import io.tidemark.runtime.JsonTimestamp;
import java.time.Instant;

/** Records truncation requests in the backup itself, because the command reaches no server. */
public final class TruncationAudit {
  private record Entry(
      int formatVersion,
      String command,
      Instant time,
      String user,
      @JsonTimestamp long earliestTs,
      @JsonTimestamp long beforeTs) {}

  private static final int FORMAT_VERSION = 1;

  private TruncationAudit() {}

  /** Stores one JSON object. Call it first, so that no truncation takes effect without a record. */
  public static void recordRequest(Backup backup, long beforeTs) {
    var entry =
        new Entry(
            FORMAT_VERSION,
            "backup truncate",
            Instant.now(),
            System.getProperty("user.name"),
            backup.getEarliestTs(),
            beforeTs);
    BackupWrites.uploadObject(
        backup,
        backup.layout().generateAuditEntryName(entry.time()),
        Json.MAPPER.writeValueAsBytes(entry));
  }
}
