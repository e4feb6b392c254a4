package io.tidemark.etcd;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.etcd.proto.Event;
import io.tidemark.etcd.proto.Fingerprint;
import io.tidemark.etcd.proto.KeyValue;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;

/**
 * Hashes the events of a revision. One connection reaches one etcd process and therefore one
 * history, so each revision is read once for each connection. Thread-safe.
 */
final class Fingerprints {
  /** The revision of a new cluster, which has no events. */
  private static final long INITIAL_REVISION = 1;

  private static final int MAX_CACHED_COUNT = 4096;

  private record CacheKey(long connectionNumber, long revision) {}

  private final EtcdClient client;
  private final Cache<CacheKey, Fingerprint> cache =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_COUNT).build();

  Fingerprints(EtcdClient client) {
    this.client = client;
  }

  /**
   * Returns the fingerprint of {@code revision} in the history that answered the client last.
   *
   * @throws HistoryUnavailableException if a compaction has passed {@code revision}
   */
  Fingerprint getFingerprint(long revision) {
    EtcdClient member = client.pinMember();
    // Only a response shows which connection is current.
    var _ = member.readStatus();
    var key = new CacheKey(member.getConnectionNumber(), revision);
    try {
      return cache.get(key, () -> loadFingerprint(member, key));
    } catch (ExecutionException | UncheckedExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  /** Throws unless a watch's {@code revision} is the one that a watermark had, if that is known. */
  void checkRevision(Revision revision) {
    Fingerprint known =
        cache.getIfPresent(new CacheKey(client.getConnectionNumber(), revision.number()));
    if (known != null && !areEqual(known, hashRevision(revision))) {
      throw new HistoryUnavailableException(
          "two members of etcd have different events at revision " + revision.number());
    }
  }

  /** Compares all events if no compaction had dropped any, and otherwise the surviving puts. */
  static boolean areEqual(Fingerprint first, Fingerprint second) {
    if (first.hasDeleteHash() && second.hasDeleteHash()) {
      return first.getPutHash().equals(second.getPutHash())
          && first.getDeleteHash().equals(second.getDeleteHash());
    }
    return getSurvivingPutHash(first).equals(getSurvivingPutHash(second));
  }

  private static ByteString getSurvivingPutHash(Fingerprint fingerprint) {
    return fingerprint.hasSurvivingPutHash()
        ? fingerprint.getSurvivingPutHash()
        : fingerprint.getPutHash();
  }

  private static Fingerprint loadFingerprint(EtcdClient member, CacheKey key) {
    Optional<Fingerprint> ofEvents;
    try {
      ofEvents = readFingerprint(member, key.revision());
    } catch (HistoryUnavailableException _) {
      ofEvents = Optional.empty();
    }
    Fingerprint fingerprint = ofEvents.orElseGet(() -> hashStoredPuts(member, key.revision()));
    if (member.getConnectionNumber() != key.connectionNumber()) {
      throw new UnavailableException(
          "the connection to etcd changed while revision %d was read".formatted(key.revision()));
    }
    return fingerprint;
  }

  /** Returns empty if the revision has too many events for a watch. */
  private static Optional<Fingerprint> readFingerprint(EtcdClient member, long number) {
    Optional<Revision> revision = Optional.of(new Revision(number, List.of()));
    if (number > INITIAL_REVISION) {
      member.checkRetained(number - 1);
      try (var watch = new RevisionWatch(member, number - 1)) {
        revision = watch.readRevision();
      }
      // Only a read after the events shows that no compaction has dropped a delete from them.
      member.checkRetained(number - 1);
    }
    return revision.map(Fingerprints::hashRevision);
  }

  private static Fingerprint hashRevision(Revision revision) {
    List<KeyValue> puts = revision.listPairs(Event.Type.PUT);
    var fingerprint = Fingerprint.newBuilder().setPutHash(hashPairs(puts));
    if (revision.deletedKeys().isEmpty()) {
      fingerprint.setDeleteHash(hashPairs(revision.listPairs(Event.Type.DELETE)));
    }
    List<KeyValue> survivingPuts = revision.listSurvivingPuts();
    if (survivingPuts.size() < puts.size()) {
      fingerprint.setSurvivingPutHash(hashPairs(survivingPuts));
    }
    return fingerprint.build();
  }

  /** A compaction at {@code revision} keeps its puts, but a watch cannot show that it has none. */
  private static Fingerprint hashStoredPuts(EtcdClient member, long revision) {
    List<KeyValue> puts =
        Streams.stream(member.iteratePairs(revision))
            .filter(pair -> pair.getModRevision() == revision)
            .toList();
    return Fingerprint.newBuilder().setPutHash(hashPairs(puts)).build();
  }

  private static ByteString hashPairs(List<KeyValue> pairs) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (KeyValue pair :
        pairs.stream().sorted(Comparator.comparing(it -> Key.of(it.getKey()))).toList()) {
      hasher.putLong(pair.getCreateRevision()).putLong(pair.getVersion()).putLong(pair.getLease());
      for (ByteString bytes : List.of(pair.getKey(), pair.getValue())) {
        hasher.putLong(bytes.size()).putBytes(bytes.asReadOnlyByteBuffer());
      }
    }
    return ByteString.copyFrom(hasher.hash().asBytes());
  }
}
