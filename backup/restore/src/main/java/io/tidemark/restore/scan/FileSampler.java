package io.tidemark.restore.scan;

import io.tidemark.api.Key;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.RecordSummaries;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.proto.RecordSummary;
import io.tidemark.restore.proto.ScannedFile;
import io.tidemark.restore.sort.KeySample;
import java.util.ArrayList;
import java.util.List;

/** Counts and samples the records of a deferred file, from its block index where that is exact. */
final class FileSampler {
  private FileSampler() {}

  /** Reads only the blocks of which {@code filter} selects a part. */
  static void sampleFile(
      BlockFileReader reader, RecordFilter filter, int maxSampleCount, ScannedFile.Builder result) {
    List<KeySample> samples = new ArrayList<>();
    for (int index = 0; index < reader.getFooter().getBlocksCount(); index++) {
      RecordSummary records = summarizeSelected(reader, index, filter);
      if (records.getRecordCount() > 0) {
        result.setRecordCount(result.getRecordCount() + records.getRecordCount());
        result.setLogicalBytes(result.getLogicalBytes() + records.getLogicalBytes());
        samples.add(
            new KeySample(
                Key.of(records.getFirstKey()),
                records.getLogicalBytes() + records.getRecordCount() * Records.HEADER_BYTES));
      }
    }
    result.addAllSamples(KeySample.encodeSamples(samples, maxSampleCount));
  }

  private static RecordSummary summarizeSelected(
      BlockFileReader reader, int index, RecordFilter filter) {
    RecordSummary records = reader.getFooter().getBlocks(index).getRecords();
    if (!filter.maySelectAny(records)) {
      return RecordSummary.getDefaultInstance();
    }
    if (filter.selectsAll(records)) {
      return records;
    }
    byte[] selected = reader.readBlocks(index, index + 1, filter::selectRecords).next();
    return selected.length == 0
        ? RecordSummary.getDefaultInstance()
        : RecordSummaries.summarizeBlock(selected, selected.length);
  }
}
