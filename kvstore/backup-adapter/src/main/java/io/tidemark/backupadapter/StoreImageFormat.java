package io.tidemark.backupadapter;

import io.tidemark.api.restore.ImageFormat;
import io.tidemark.api.restore.RestoreSink.VersionWriter;
import java.io.InputStream;
import java.util.function.Consumer;

/** An image of this store is the SST file that a restore would build. */
public final class StoreImageFormat implements ImageFormat {
  /** Must change with the row header, and if RocksDB writes what an earlier release cannot read. */
  static final String NAME = "tidemark-1";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public void buildImage(Consumer<VersionWriter> producer, Consumer<InputStream> consumer) {
    IngestFileSequence.buildFiles(
        producer,
        Long.MAX_VALUE,
        file -> IngestFileSequence.readFile(file, (contents, _) -> consumer.accept(contents)));
  }
}
