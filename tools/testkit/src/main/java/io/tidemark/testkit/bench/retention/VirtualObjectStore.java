package io.tidemark.testkit.bench.retention;

import com.google.common.collect.Streams;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.Usage;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StoredObject;
import io.tidemark.storage.WriteResult;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * A store in memory that counts requests as S3 bills them. Beside ordinary objects, it holds {@link
 * VirtualFileSet}s, which can be listed and deleted but not read.
 */
final class VirtualObjectStore implements ObjectStore {
  private static final int LISTING_PAGE_SIZE = 1000;

  private sealed interface Entry {
    Usage getUsage();

    /** Lists the objects of the entry whose key is {@code key}, or none if all precede a name. */
    Stream<ObjectSummary> listObjects(String key, String startAfter);
  }

  private record Content(StoredObject object, Instant writeTime) implements Entry {
    @Override
    public Usage getUsage() {
      return new Usage(1, object.content().length);
    }

    @Override
    public Stream<ObjectSummary> listObjects(String key, String startAfter) {
      return Stream.of(new ObjectSummary(key, object.content().length, writeTime));
    }
  }

  /** The indexes in {@code existing} are guarded by that object. */
  private record Files(VirtualFileSet set, BitSet existing, Instant writeTime) implements Entry {
    @Override
    public Usage getUsage() {
      long count = copyIndexes().cardinality();
      return new Usage(count, count * set.fileBytes());
    }

    @Override
    public Stream<ObjectSummary> listObjects(String key, String startAfter) {
      return set.getName(set.fileCount() - 1).compareTo(startAfter) <= 0
          ? Stream.empty()
          : copyIndexes().stream()
              .mapToObj(index -> new ObjectSummary(set.getName(index), set.fileBytes(), writeTime));
    }

    private BitSet copyIndexes() {
      synchronized (existing) {
        return (BitSet) existing.clone();
      }
    }

    /** Returns whether no file remains. */
    boolean deleteFile(String name) {
      synchronized (existing) {
        if (name.endsWith(set.suffix())) {
          existing.clear(VirtualFileSet.parseIndex(name));
        }
        return existing.isEmpty();
      }
    }
  }

  /** Requests at the price of a PUT, which includes listings. */
  final LongAdder writeRequests = new LongAdder();

  final LongAdder readRequests = new LongAdder();

  /** A set of files is under its prefix. No ordinary object sorts among its files. */
  private final NavigableMap<String, Entry> entries = new ConcurrentSkipListMap<>();

  private final InstantSource clock;

  VirtualObjectStore(InstantSource clock) {
    this.clock = clock;
  }

  /** Makes the first {@code fileCount} files of {@code set} exist. */
  void putFiles(VirtualFileSet set, int fileCount) {
    var existing = new BitSet();
    existing.set(0, fileCount);
    entries.put(set.prefix(), new Files(set, existing, clock.instant()));
  }

  /** Returns the size of all objects, without a request. */
  Usage getUsage() {
    return Usage.sumAll(entries.values().stream().map(Entry::getUsage));
  }

  @Override
  public String getUrl() {
    return "memory:///";
  }

  @Override
  public Optional<StoredObject> getObject(String name) {
    readRequests.increment();
    return findObject(name);
  }

  private Optional<StoredObject> findObject(String name) {
    return entries.get(name) instanceof Content content
        ? Optional.of(content.object())
        : Optional.empty();
  }

  @Override
  public Optional<byte[]> getRange(String name, long offset, int length) {
    return getObject(name)
        .map(StoredObject::content)
        .map(
            content ->
                Arrays.copyOfRange(
                    content, (int) offset, (int) Math.min(content.length, offset + length)));
  }

  @Override
  public WriteResult createObject(String name, byte[] content) {
    return writeObject(name, content, Optional.empty());
  }

  @Override
  public WriteResult replaceObject(String name, byte[] content, String expectedEtag) {
    return writeObject(name, content, Optional.of(expectedEtag));
  }

  private synchronized WriteResult writeObject(
      String name, byte[] content, Optional<String> expectedEtag) {
    writeRequests.increment();
    if (!findObject(name).map(StoredObject::etag).equals(expectedEtag)) {
      return new WriteResult.Rejected();
    }
    String etag = UUID.randomUUID().toString();
    entries.put(name, new Content(new StoredObject(content, etag), clock.instant()));
    return new WriteResult.Accepted(etag);
  }

  @Override
  public Stream<ObjectSummary> listObjects(String directory, String startAfter) {
    writeRequests.increment();
    String firstKey =
        startAfter.compareTo(directory) <= 0
            ? directory
            : Objects.requireNonNullElse(entries.floorKey(startAfter), directory);
    Stream<ObjectSummary> objects =
        entries.tailMap(firstKey, true).entrySet().stream()
            .takeWhile(
                entry -> entry.getKey().startsWith(directory) || entry.getKey().equals(firstKey))
            .flatMap(entry -> entry.getValue().listObjects(entry.getKey(), startAfter))
            .filter(object -> object.name().startsWith(directory))
            .filter(object -> object.name().compareTo(startAfter) > 0);
    return Streams.mapWithIndex(
        objects,
        (object, index) -> {
          writeRequests.add(index > 0 && index % LISTING_PAGE_SIZE == 0 ? 1 : 0);
          return object;
        });
  }

  @Override
  public List<String> listDirectories(String directory) {
    List<String> names = new ArrayList<>();
    for (String key : entries.subMap(directory, directory + Character.MAX_VALUE).keySet()) {
      int endIndex = key.indexOf('/', directory.length());
      if (endIndex >= 0) {
        String name = key.substring(directory.length(), endIndex);
        if (names.isEmpty() || !names.getLast().equals(name)) {
          names.add(name);
        }
      }
    }
    writeRequests.add(names.size() / LISTING_PAGE_SIZE + 1);
    return names;
  }

  @Override
  public void deleteObjects(Collection<String> names) {
    for (String name : names) {
      String directory = StoredDirectory.getDirectoryName(name);
      if (entries.remove(name) == null
          && entries.get(directory) instanceof Files files
          && files.deleteFile(name)) {
        entries.remove(directory);
      }
    }
  }
}
