package io.tidemark.archive.format;

import com.google.common.collect.ImmutableSet;
import io.tidemark.archive.encryption.KeyId;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.archive.storage.ObjectSummary;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads, without a keyset, which keys a block file or combined object was encrypted with. */
public final class ObjectKeys {
  private ObjectKeys() {}

  /**
   * Returns the keys of the first and the last frame, or none if the file is in clear or has been
   * deleted. They differ only if release 0.4.0 wrote the file during a rotation. For a combined
   * object, returns the key of each segment.
   */
  public static Set<KeyId> readKeyIds(ObjectStore store, ObjectSummary object) {
    String name = object.name();
    long trailerOffset = Math.max(0, object.sizeBytes() - Trailer.SIZE_BYTES);
    Optional<Trailer> trailer =
        Rereads.readIntact(
            () ->
                store
                    .getRange(name, trailerOffset, Trailer.SIZE_BYTES)
                    .map(bytes -> Trailer.decode(name, bytes)));
    if (trailer.filter(Trailer::isCombined).isPresent()) {
      return readSegmentKeyIds(store, object);
    }
    ImmutableSet.Builder<KeyId> keyIds = ImmutableSet.builder();
    if (trailer.isPresent() && trailer.get().isEncrypted()) {
      for (long offset : ImmutableSet.of(0L, trailerOffset - trailer.get().footerBytes())) {
        store
            .getRange(name, offset, KeyId.PREFIX_BYTES)
            .flatMap(KeyId::findInCiphertext)
            .ifPresent(keyIds::add);
      }
    }
    return keyIds.build();
  }

  private static Set<KeyId> readSegmentKeyIds(ObjectStore store, ObjectSummary object) {
    try {
      return LogObjects.readTails(store, object.name(), object.sizeBytes()).stream()
          .filter(tail -> Trailer.decode(object.name(), tail).isEncrypted())
          .flatMap(tail -> KeyId.findInCiphertext(tail).stream())
          .collect(Collectors.toSet());
    } catch (DamagedObjectException e) {
      if (store.containsObject(object.name())) {
        throw e;
      }
      return Set.of();
    }
  }
}
