package io.tidemark.testkit.bench.retention;

import io.tidemark.api.KeyRanges;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.proto.ScanInput;
import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;
import io.tidemark.restore.proto.ScannedFile;
import io.tidemark.restore.scan.BackupScan;
import io.tidemark.restore.scan.FileScanner;
import io.tidemark.restore.scan.ScanObserver;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/** Answers a restore's requests for virtual files with their footers, and adds up their sizes. */
final class VirtualFileScanner implements FileScanner {
  private final LongAdder scannedBytes = new LongAdder();

  private VirtualFileScanner() {}

  /** Returns the bytes that a restore of all keys reads, at a time that is compacted. */
  static long measureRestore(Backup backup, long timestamp) {
    var scanner = new VirtualFileScanner();
    var _ =
        new BackupScan(backup, KeyRanges.ALL, scanner, ScanObserver.NONE)
            .scanState(timestamp, _ -> true);
    return scanner.scannedBytes.sum();
  }

  @Override
  public ScanResponse scanFiles(ScanRequest request, int partition, BooleanSupplier isCanceled) {
    var response = ScanResponse.newBuilder();
    for (ScanInput file : request.getFilesList()) {
      scannedBytes.add(file.getSizeBytes());
      var footer = FileFooter.newBuilder();
      if (file.getName().endsWith(".snapshot")) {
        footer
            .getSnapshotBuilder()
            .setSnapshotTs(request.getUntilTs())
            .addCoveredRanges(VirtualFileSet.parseRange(file.getName()).toMessage());
      }
      response.addFiles(ScannedFile.newBuilder().setName(file.getName()).setFooter(footer));
    }
    return response.build();
  }

  @Override
  public int getConcurrency() {
    return 64;
  }

  @Override
  public int getPartitionCount() {
    return 1;
  }
}
