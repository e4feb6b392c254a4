package io.tidemark.node.group;

import com.google.common.collect.EvictingQueue;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.PrewriteRequest;
import io.tidemark.store.proto.Command;
import io.tidemark.store.proto.CommandBatch;
import java.util.List;
import java.util.Queue;

/** A small sample of the keys that a group has written lately. Thread-safe. */
final class RecentKeys {
  private static final int SAMPLE_SIZE = 32;

  private final Queue<ByteString> keys = EvictingQueue.create(SAMPLE_SIZE);

  /** Samples the first prewritten key of {@code batch}, so the cost is per entry, not per write. */
  synchronized void sampleBatch(CommandBatch batch) {
    for (Command command : batch.getCommandsList()) {
      PrewriteRequest prewrite = command.getKv().getPrewrite();
      if (prewrite.getMutationsCount() > 0) {
        keys.add(prewrite.getMutations(0).getKey());
        return;
      }
    }
  }

  synchronized List<ByteString> listKeys() {
    return List.copyOf(keys);
  }
}
