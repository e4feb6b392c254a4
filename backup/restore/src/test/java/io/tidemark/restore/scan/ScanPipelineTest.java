package io.tidemark.restore.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.restore.proto.ScanInput;
import io.tidemark.restore.proto.ScanRequest;
import io.tidemark.restore.proto.ScanResponse;
import io.tidemark.restore.proto.ScannedFile;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScanPipelineTest {
  private static final int NODE_COUNT = 100;

  @Test
  void fillsBatchesAndKeepsEachSourceNodeInOnePartition() {
    var layout =
        new BackupLayout(new TaskName("task"), new IncarnationId(new UUID(1, 2).toString()));
    List<String> names =
        IntStream.range(0, 640)
            .mapToObj(
                index ->
                    layout.getSegmentName(
                        Instant.EPOCH, "node-" + index * 7 % NODE_COUNT, /* runId= */ 1, index))
            .toList();
    var scanner = new RecordingScanner();
    List<String> deliveredNames = new ArrayList<>();

    new ScanPipeline(scanner)
        .scanFiles(
            names.stream().map(name -> ScanInput.newBuilder().setName(name).build()).iterator(),
            RecordFilter.NO_RECORDS,
            () -> false,
            file -> deliveredNames.add(file.getName()));

    assertThat(deliveredNames).isEqualTo(names);
    assertThat(scanner.requestCount).hasValue(names.size() / 16);
    assertThat(scanner.nodePartitions)
        .hasSize(NODE_COUNT)
        .map(Map.Entry::getValue)
        .containsOnly(0, 1, 2, 3);
  }

  @Test
  void boundsReadAheadByDecodedSizeWhileFootersGrow() {
    long maxResultBytes = 16 << 20;
    var pendingBytes = new AtomicLong();
    var peakBytes = new AtomicLong();
    Iterator<ScanInput> files =
        IntStream.range(0, 2000)
            .mapToObj(
                index -> ScanInput.newBuilder().setName("" + index).setSizeBytes(10_000).build())
            .iterator();
    var scanner =
        new RecordingScanner() {
          @Override
          public ScanResponse scanFiles(
              ScanRequest request, int partition, BooleanSupplier isCanceled) {
            var response = ScanResponse.newBuilder();
            request.getFilesList().forEach(file -> response.addFiles(createResult(file)));
            return response.build();
          }
        };

    new ScanPipeline(scanner, maxResultBytes)
        .scanFiles(
            Iterators.transform(
                files,
                file -> {
                  long bytes = pendingBytes.addAndGet(countHeapBytes(createResult(file)));
                  peakBytes.accumulateAndGet(bytes, Math::max);
                  return file;
                }),
            RecordFilter.NO_RECORDS,
            () -> false,
            result -> pendingBytes.addAndGet(-countHeapBytes(result)));

    assertThat(pendingBytes).hasValue(0);
    assertThat(peakBytes.get()).isBetween(maxResultBytes / 2, 2 * maxResultBytes);
  }

  /** Returns a result that has 50 more bytes than that of the previous file. */
  private static ScannedFile createResult(ScanInput file) {
    return ScannedFile.newBuilder()
        .setName(file.getName())
        .setFooter(
            FileFooter.newBuilder()
                .setIncarnation("x".repeat(50 * Integer.parseInt(file.getName()))))
        .build();
  }

  private static long countHeapBytes(ScannedFile result) {
    return (long) result.getSerializedSize() * ResultSizeEstimator.HEAP_BYTES_PER_ENCODED_BYTE;
  }

  private static class RecordingScanner implements FileScanner {
    final Set<Map.Entry<String, Integer>> nodePartitions = ConcurrentHashMap.newKeySet();
    final AtomicInteger requestCount = new AtomicInteger();

    @Override
    public ScanResponse scanFiles(ScanRequest request, int partition, BooleanSupplier isCanceled) {
      requestCount.incrementAndGet();
      var response = ScanResponse.newBuilder();
      for (String name : Lists.transform(request.getFilesList(), ScanInput::getName)) {
        nodePartitions.add(Map.entry(BackupLayout.findSegmentNode(name).orElseThrow(), partition));
        response.addFiles(ScannedFile.newBuilder().setName(name));
      }
      return response.build();
    }

    @Override
    public int getConcurrency() {
      return 4;
    }

    @Override
    public int getPartitionCount() {
      return 4;
    }
  }
}
