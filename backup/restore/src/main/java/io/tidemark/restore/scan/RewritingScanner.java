package io.tidemark.restore.scan;

import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** Passes each request to {@code scanner} after {@code rewriter} has changed it. */
record RewritingScanner(FileScanner scanner, UnaryOperator<ScanRequest> rewriter)
    implements FileScanner {
  @Override
  public ScanResponse scanFiles(ScanRequest request, int partition, BooleanSupplier isCanceled) {
    return scanner.scanFiles(rewriter.apply(request), partition, isCanceled);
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
