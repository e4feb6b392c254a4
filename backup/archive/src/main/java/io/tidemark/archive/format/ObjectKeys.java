package io.tidemark.archive.format;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import io.tidemark.archive.encryption.KeyId;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads, without a keyset, which keys a block file or combined object was encrypted with. */
public final class ObjectKeys {
  /**
   * What the frames of an object start with.
   *
   * @param hasRawFrame whether a frame names no key, as with a key of Tink's type RAW
   */
  public record Prefixes(Set<KeyId> keyIds, boolean hasRawFrame) {
    private static Prefixes parseFrames(List<byte[]> frames) {
      List<Optional<KeyId>> keyIds = Lists.transform(frames, KeyId::findInCiphertext);
      return new Prefixes(
          keyIds.stream().flatMap(Optional::stream).collect(Collectors.toSet()),
          keyIds.contains(Optional.<KeyId>empty()));
    }
  }

  private ObjectKeys() {}

  /**
   * Returns the keys of the first and the last frame, or none if the file is in clear or has been
   * deleted. They differ only if release 0.4.0 wrote the file during a rotation. For a combined
   * object, returns the key of each segment. One RAW frame in 128 seems to name a random key.
   */
  public static Prefixes readPrefixes(ObjectStore store, ObjectSummary object) {
    String name = object.name();
    long trailerOffset = Math.max(0, object.sizeBytes() - Trailer.SIZE_BYTES);
    Optional<Trailer> trailer =
        ChecksumRetries.readIntact(
            () ->
                store
                    .getRange(name, trailerOffset, Trailer.SIZE_BYTES)
                    .map(bytes -> Trailer.decodeTrailer(name, bytes)));
    if (trailer.filter(Trailer::isCombined).isPresent()) {
      return Prefixes.parseFrames(readSegmentFrames(store, object));
    }
    List<byte[]> frames = new ArrayList<>();
    if (trailer.isPresent() && trailer.get().isEncrypted()) {
      for (long offset : ImmutableSet.of(0L, trailerOffset - trailer.get().footerBytes())) {
        store.getRange(name, offset, KeyId.PREFIX_BYTES).ifPresent(frames::add);
      }
    }
    return Prefixes.parseFrames(frames);
  }

  private static List<byte[]> readSegmentFrames(ObjectStore store, ObjectSummary object) {
    try {
      return LogObjects.readTails(store, object.name(), object.sizeBytes()).stream()
          .filter(tail -> Trailer.decodeTrailer(object.name(), tail).isEncrypted())
          .toList();
    } catch (DamagedObjectException e) {
      if (store.containsObject(object.name())) {
        throw e;
      }
      return List.of();
    }
  }
}
