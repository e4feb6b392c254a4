package io.tidemark.restore.sort;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.concurrent.ThreadPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;

/**
 * The memory of a sort. Full buffers are written in the background, so that no producer is much
 * slower than another. Thread-safe.
 */
final class SortBufferPool {
  private final ThreadPool threads;
  private final Consumer<SortBuffer> writer;

  /**
   * Every buffer that no producer is filling: the available ones, then those being written. A
   * failed write stays here, so that {@link #finishWrites} cannot succeed without it.
   */
  private final BlockingDeque<Future<SortBuffer>> buffers = new LinkedBlockingDeque<>();

  /** Producers hold the read lock. One whose scan was canceled can outlive that scan. */
  private final ReadWriteLock inputLock = new ReentrantReadWriteLock();

  private boolean isFinished;

  SortBufferPool(SortResources resources, ThreadPool threads, Consumer<SortBuffer> writer) {
    this.threads = threads;
    this.writer = writer;
    int bufferCount = resources.threadCount() + 1;
    while (buffers.size() < bufferCount) {
      buffers.add(
          CompletableFuture.completedFuture(new SortBuffer(resources.memoryBytes() / bufferCount)));
    }
  }

  /** Blocks while every buffer is in use. */
  void addSequence(List<byte[]> blocks) {
    inputLock.readLock().lock();
    try {
      checkState(!isFinished, "the input of the sort has ended");
      fillBuffer(blocks);
    } finally {
      inputLock.readLock().unlock();
    }
  }

  private void fillBuffer(List<byte[]> blocks) {
    // The wait is short: a producer always returns what it takes.
    Future<SortBuffer> slot = Uninterruptibles.takeUninterruptibly(buffers);
    try {
      SortBuffer buffer = Futures.awaitResult(slot);
      buffer.addSequence(blocks);
      if (buffer.isFull()) {
        slot = startWrite(buffer);
      }
    } finally {
      if (slot.isDone()) {
        buffers.addFirst(slot);
      } else {
        buffers.addLast(slot);
      }
    }
  }

  /**
   * Waits for running producers and refuses later ones. Writes all records and frees the memory.
   */
  void finishWrites() {
    inputLock.writeLock().lock();
    try {
      isFinished = true;
    } finally {
      inputLock.writeLock().unlock();
    }
    List<Future<SortBuffer>> slots = new ArrayList<>();
    buffers.drainTo(slots);
    // The earlier writes precede these tasks in the queue of the pool.
    threads.mapAll(slots, slot -> writeBuffer(Futures.awaitResult(slot)));
  }

  private Future<SortBuffer> startWrite(SortBuffer buffer) {
    return threads.submitTask(() -> writeBuffer(buffer));
  }

  private SortBuffer writeBuffer(SortBuffer buffer) {
    if (!buffer.isEmpty()) {
      writer.accept(buffer);
      buffer.clear();
    }
    return buffer;
  }
}
