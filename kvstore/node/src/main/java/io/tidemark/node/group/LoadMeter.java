package io.tidemark.node.group;

import com.google.common.base.Stopwatch;
import com.google.protobuf.ByteString;
import io.tidemark.api.proto.GroupLoad;
import io.tidemark.api.proto.Mutation;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Measures the entries that a group's leader has replicated in a window of time. Thread-safe. */
public final class LoadMeter {
  static final int SAMPLE_SIZE = 64;

  /** Bounds the size of a report. A prefix of a key is also a valid region boundary. */
  static final int MAX_SAMPLED_KEY_BYTES = 256;

  /** The latency of a larger entry follows its size, and not the speed of the node. */
  static final int MAX_TIMED_ENTRY_BYTES = 256 << 10;

  private final Stopwatch window = Stopwatch.createStarted();

  /** A uniform sample of this window's keys, followed by older ones until it has enough. */
  private final List<ByteString> sampledKeys = new ArrayList<>();

  private long writeCount;
  private long entryCount;
  private long entryNanos;

  synchronized void recordEntry(CommandBatch batch, long latencyNanos) {
    if (batch.getSerializedSize() <= MAX_TIMED_ENTRY_BYTES) {
      entryCount++;
      entryNanos += latencyNanos;
    }
    for (Command command : batch.getCommandsList()) {
      command.getKv().getPrewrite().getMutationsList().forEach(this::recordWrite);
    }
  }

  /** Returns a sample of the keys that were written lately, which shows where the group is busy. */
  public synchronized List<ByteString> listSampledKeys() {
    return List.copyOf(sampledKeys);
  }

  /** Returns the load of the current window, and starts the next window. */
  public synchronized GroupLoad closeWindow() {
    GroupLoad load =
        GroupLoad.newBuilder()
            .setWritesPerSecond(writeCount * 1e9 / Math.max(1, window.elapsed().toNanos()))
            .setMeanEntryNanos(entryNanos / Math.max(1, entryCount))
            .addAllSampledKeys(sampledKeys.subList(0, (int) Math.min(writeCount, SAMPLE_SIZE)))
            .build();
    window.reset().start();
    writeCount = 0;
    entryCount = 0;
    entryNanos = 0;
    return load;
  }

  private void recordWrite(Mutation mutation) {
    long index =
        writeCount < SAMPLE_SIZE
            ? writeCount
            : ThreadLocalRandom.current().nextLong(writeCount + 1);
    writeCount++;
    if (index >= SAMPLE_SIZE) {
      return;
    }
    ByteString key = mutation.getKey();
    ByteString prefix = key.substring(0, Math.min(key.size(), MAX_SAMPLED_KEY_BYTES));
    if (index == sampledKeys.size()) {
      sampledKeys.add(prefix);
    } else {
      sampledKeys.set((int) index, prefix);
    }
  }
}
