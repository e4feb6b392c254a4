package io.tidemark.restore.scan;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.proto.LineageMessage;
import io.tidemark.restore.proto.ScanInput;
import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Reads backup files and keeps the selected records, in this process or in others. Thread-safe. */
public interface FileScanner {
  /**
   * Scans every file of {@code request}. Damage to a file is reported in the response.
   *
   * @param partition the part of the scanner that should keep the records
   * @param isCanceled once true, the caller ignores the response, so files may be skipped
   */
  ScanResponse scanFiles(ScanRequest request, int partition, BooleanSupplier isCanceled);

  /** Returns the number of concurrent calls that keeps this scanner busy. */
  int getConcurrency();

  /** Returns the number of parts that keep records separately. */
  int getPartitionCount();

  /** Returns a scanner that reads only footers, and so proves what intact blocks would prove. */
  default FileScanner selectFooters() {
    return new RewritingScanner(this, request -> request.toBuilder().clearRanges().build());
  }

  /**
   * Returns a scanner that omits the segments of entries that a group lost before it reported
   * {@code publishedLineages}. Storage can apply such an upload after the owner has published.
   */
  default FileScanner omitLostSegments(Map<GroupId, Lineage> publishedLineages) {
    Map<Integer, LineageMessage> messages = new HashMap<>();
    publishedLineages.forEach((group, lineage) -> messages.put(group.value(), lineage.toMessage()));
    return new RewritingScanner(
        this,
        request ->
            request.getFilesList().stream().allMatch(ScanInput::hasFileId)
                ? request
                : request.toBuilder().putAllPublishedLineages(messages).build());
  }

  /**
   * Returns a scanner of the files of {@code ancestor}, or of an earlier one that a request names.
   */
  default FileScanner selectAncestor(IncarnationId ancestor) {
    return new RewritingScanner(
        this,
        request ->
            request.hasAncestor()
                ? request
                : request.toBuilder().setAncestor(ancestor.value()).build());
  }
}
