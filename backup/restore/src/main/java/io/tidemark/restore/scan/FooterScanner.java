package io.tidemark.restore.scan;

import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;
import java.util.function.BooleanSupplier;

/**
 * Selects no records, so that a scan reads only footers. The scan then proves what the files would
 * prove if all their blocks were intact.
 */
public record FooterScanner(FileScanner scanner) implements FileScanner {
  @Override
  public ScanResponse scanFiles(ScanRequest request, int partition, BooleanSupplier isCanceled) {
    return scanner.scanFiles(request.toBuilder().clearRanges().build(), partition, isCanceled);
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
