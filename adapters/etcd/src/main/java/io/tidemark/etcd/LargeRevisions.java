package io.tidemark.etcd;

import io.tidemark.api.Key;
import io.tidemark.api.UnavailableException;
import io.tidemark.etcd.proto.Event;
import io.tidemark.etcd.proto.KeyValue;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a revision with very many events, such as a range delete, by comparing the keys before and
 * at it. A watch would take minutes for it, and several times the heap. Thread-safe.
 */
final class LargeRevisions {
  /** Approximates the heap of a delete beyond its key, until its segment is sealed. */
  private static final int DELETE_OVERHEAD_BYTES = 180;

  private record Refusal(long connectionNumber, long revision, String message) {}

  private final long maxHeapBytes;
  private volatile @Nullable Refusal refusal;

  /** The last result, and the connection on which its scan began. Guarded by this. */
  private SoftReference<Revision> lastRevision = new SoftReference<>(null);

  private long lastNumber;
  private long lastConnection;

  LargeRevisions(long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
  }

  /** Repeats a refusal that a reader would meet, so that retries do not scan etcd again. */
  void checkReadable(EtcdClient member, long afterRevision) {
    Refusal known = refusal;
    if (known != null
        && known.connectionNumber() == member.getConnectionNumber()
        && known.revision() > afterRevision) {
      throw new UnavailableException(known.message());
    }
  }

  /**
   * Throws {@link UnavailableException} if the revision exceeds the heap limit. The readers of all
   * tasks reach it at about the same time, so they share one scan and its keys.
   */
  synchronized Revision readRevision(EtcdClient member, long number) {
    checkReadable(member, number - 1);
    long connectionNumber = member.getConnectionNumber();
    Revision shared =
        lastNumber == number && lastConnection == connectionNumber ? lastRevision.get() : null;
    if (shared != null) {
      return shared;
    }
    Revision revision = compareKeys(member, number);
    lastRevision = new SoftReference<>(revision);
    lastNumber = number;
    lastConnection = connectionNumber;
    return revision;
  }

  private Revision compareKeys(EtcdClient member, long number) {
    List<Event> puts = new ArrayList<>();
    List<Key> deletedKeys = new ArrayList<>();
    long deleteCount = 0;
    long heapBytes = 0;
    Iterator<KeyValue> earlierPairs = member.iteratePairs(number - 1);
    Iterator<KeyValue> laterPairs = member.iteratePairs(number);
    KeyValue survivor = findSurvivor(laterPairs, number, puts);
    while (earlierPairs.hasNext()) {
      KeyValue pair = earlierPairs.next();
      if (survivor != null && survivor.getKey().equals(pair.getKey())) {
        survivor = findSurvivor(laterPairs, number, puts);
        continue;
      }
      deleteCount++;
      heapBytes += pair.getKey().size() + DELETE_OVERHEAD_BYTES;
      if (heapBytes <= maxHeapBytes) {
        deletedKeys.add(Key.of(pair.getKey()));
      }
    }
    if (survivor != null) {
      throw new UnavailableException(
          "etcd has a key at revision %d that it had not at revision %d, and did not create"
              .formatted(number, number - 1));
    }
    if (heapBytes > maxHeapBytes) {
      String message =
          "revision %d of etcd deletes %d keys, which need %d MiB of heap; the limit is %d MiB, so restart the sidecars with a higher -Xmx before etcd compacts it"
              .formatted(number, deleteCount, heapBytes >> 20, maxHeapBytes >> 20);
      refusal = new Refusal(member.getConnectionNumber(), number, message);
      throw new UnavailableException(message);
    }
    return new Revision(number, puts, deletedKeys);
  }

  /** Returns the next pair that existed before the revision, and adds the puts up to it. */
  private static @Nullable KeyValue findSurvivor(
      Iterator<KeyValue> pairs, long number, List<Event> puts) {
    while (pairs.hasNext()) {
      KeyValue pair = pairs.next();
      if (pair.getModRevision() == number) {
        puts.add(Event.newBuilder().setKv(pair).build());
      }
      if (pair.getCreateRevision() < number) {
        return pair;
      }
    }
    return null;
  }
}
