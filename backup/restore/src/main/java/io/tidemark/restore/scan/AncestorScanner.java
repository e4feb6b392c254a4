package io.tidemark.restore.scan;

import io.tidemark.api.IncarnationId;
import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;
import java.util.function.BooleanSupplier;

/** Scans the files of {@code ancestor} with the scanner of one of its descendants. */
record AncestorScanner(FileScanner scanner, IncarnationId ancestor) implements FileScanner {
  @Override
  public ScanResponse scanFiles(ScanRequest request, int partition, BooleanSupplier isCanceled) {
    // The scanner of an earlier ancestor wraps this one, and has named the incarnation already.
    return scanner.scanFiles(
        request.hasAncestor() ? request : request.toBuilder().setAncestor(ancestor.value()).build(),
        partition,
        isCanceled);
  }

  @Override
  public int getConcurrency() {
    return scanner.getConcurrency();
  }

  @Override
  public int getPartitionCount() {
    return scanner.getPartitionCount();
  }
}
