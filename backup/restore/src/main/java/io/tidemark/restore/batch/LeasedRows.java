package io.tidemark.restore.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Streams;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Lease;
import io.tidemark.api.source.Row;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.VersionPolicy;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps the rows that have a lease on local disk until the rest of a restore is done, because a
 * lease begins to expire when its first row is written. Thread-safe.
 */
final class LeasedRows implements AutoCloseable {
  /** Replaces an unknown TTL. It is the default of a session in etcd's client. */
  static final long DEFAULT_TTL_SECONDS = 60;

  private static final int MEMORY_BYTES = 16 << 20;

  private final ExternalSorter sorter;
  private final AtomicLong rowCount = new AtomicLong();
  private final AtomicLong unknownTtlCount = new AtomicLong();
  private final AtomicLong unrecordedCount = new AtomicLong();

  LeasedRows(SortResources resources) {
    sorter =
        new ExternalSorter(
            new SortResources(
                resources.temporaryDirectory(), MEMORY_BYTES, 1, resources.diskReserve()),
            VersionPolicy.NEWEST);
  }

  /** Keeps those of the sorted {@code changes} that have a lease, and returns the others. */
  List<Change> deferLeased(List<Change> changes) {
    var leased = new RecordBuffer(0);
    List<Change> others = new ArrayList<>();
    for (Change change : changes) {
      Lease lease = change.lease();
      if (lease == null || lease.isNone()) {
        unrecordedCount.addAndGet(lease == null ? 1 : 0);
        others.add(change);
      } else if (lease.ttlSeconds() == Lease.UNKNOWN_TTL) {
        unknownTtlCount.incrementAndGet();
        leased.addChange(change.withLease(new Lease(lease.id(), DEFAULT_TTL_SECONDS)));
      } else {
        leased.addChange(change);
      }
    }
    if (!leased.isEmpty()) {
      rowCount.addAndGet(changes.size() - others.size());
      sorter.addSequence(List.of(leased.toByteArray()));
    }
    return others;
  }

  long getRowCount() {
    return rowCount.get();
  }

  /** Returns the rows in key order. No row can be added afterward. */
  Stream<List<Row>> streamPages() {
    sorter.consolidateRuns();
    return Streams.stream(sorter.readBlocks(KeyRange.ALL))
        .map(block -> Records.decodeChanges(block).stream().map(LeasedRows::toRow).toList());
  }

  private static Row toRow(Change change) {
    return new Row(change.key(), requireNonNull(change.value()), requireNonNull(change.lease()));
  }

  /** Returns a test of whether a key is among the rows. Its arguments must ascend. */
  Predicate<Key> openKeyTest() {
    Iterator<Key> allKeys = streamPages().flatMap(List::stream).map(Row::key).iterator();
    PeekingIterator<Key> keys = Iterators.peekingIterator(allKeys);
    return key -> {
      while (keys.hasNext() && key.compareTo(requireNonNull(keys.peek())) > 0) {
        keys.next();
      }
      return keys.hasNext() && key.equals(keys.peek());
    };
  }

  List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    if (unrecordedCount.get() > 0) {
      warnings.add(
          ("the backup does not say whether %,d keys had a lease, because a release before 0.7.0"
                  + " or an unfinished upgrade stored them. They never expire: delete the keys of"
                  + " locks, elections and service registrations before clients return. For"
                  + " Kubernetes, delete the prefixes /registry/masterleases/ and /registry/events/")
              .formatted(unrecordedCount.get()));
    }
    if (unknownTtlCount.get() > 0) {
      warnings.add(
          "%,d keys get a lease of %d s, because theirs had ended before the backup read its TTL"
              .formatted(unknownTtlCount.get(), DEFAULT_TTL_SECONDS));
    }
    return warnings;
  }

  @Override
  public void close() {
    sorter.close();
  }
}
