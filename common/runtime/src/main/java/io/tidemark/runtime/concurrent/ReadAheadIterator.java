package io.tidemark.runtime.concurrent;

import com.google.common.collect.AbstractIterator;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Stays one element ahead of its caller in a source that blocks on I/O. It needs no closing,
 * because each read has its own virtual thread.
 */
public final class ReadAheadIterator<T> extends AbstractIterator<T> {
  private final Iterator<T> source;
  private Future<Optional<T>> pendingRead;

  public ReadAheadIterator(Iterator<T> source) {
    this.source = source;
    pendingRead = startRead();
  }

  @Override
  protected @Nullable T computeNext() {
    Optional<T> element = Futures.awaitResult(pendingRead);
    if (element.isEmpty()) {
      return endOfData();
    }
    pendingRead = startRead();
    return element.get();
  }

  private Future<Optional<T>> startRead() {
    return CompletableFuture.supplyAsync(
        () -> source.hasNext() ? Optional.of(source.next()) : Optional.empty(),
        Thread::startVirtualThread);
  }
}
