package io.tidemark.restore.worker;

import io.tidemark.restore.proto.ReadPageRequest;
import java.util.Iterator;

/** The sorted records of one worker, local or remote. */
interface PageSource {
  /** Reads, on demand, the blocks of all ranges of {@code firstRequest}. */
  Iterator<byte[]> readBlocks(ReadPageRequest firstRequest);
}
