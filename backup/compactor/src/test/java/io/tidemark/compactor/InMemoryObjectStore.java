package io.tidemark.compactor;

import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StoredObject;
import io.tidemark.storage.WriteResult;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** An object store for tests that repeat a scenario once per request. */
final class InMemoryObjectStore implements ObjectStore {
  private final NavigableMap<String, StoredObject> objects = new ConcurrentSkipListMap<>();
  private final Map<String, Instant> writeTimes = new ConcurrentHashMap<>();

  volatile String url = "memory://" + UUID.randomUUID() + "/";

  /** The source of modification times. */
  volatile InstantSource clock = InstantSource.system();

  @Override
  public String getUrl() {
    return url;
  }

  @Override
  public Optional<StoredObject> getObject(String name) {
    return Optional.ofNullable(objects.get(name));
  }

  @Override
  public Optional<byte[]> getRange(String name, long offset, int length) {
    return getObject(name)
        .map(
            object ->
                Arrays.copyOfRange(
                    object.content(),
                    (int) offset,
                    (int) Math.min(object.content().length, offset + length)));
  }

  @Override
  public WriteResult createObject(String name, byte[] content) {
    return writeObject(name, content, Optional.empty());
  }

  @Override
  public WriteResult replaceObject(String name, byte[] content, String expectedEtag) {
    return writeObject(name, content, Optional.of(expectedEtag));
  }

  @Override
  public Stream<ObjectSummary> listObjects(String directory, String startAfter) {
    return objects.tailMap(startAfter, false).entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(directory))
        .map(
            entry ->
                new ObjectSummary(
                    entry.getKey(),
                    entry.getValue().content().length,
                    writeTimes.get(entry.getKey())))
        .toList()
        .stream();
  }

  @Override
  public List<String> listDirectories(String directory) {
    return listObjects(directory)
        .map(object -> object.name().substring(directory.length()).split("/"))
        .filter(parts -> parts.length > 1)
        .map(parts -> parts[0])
        .distinct()
        .toList();
  }

  @Override
  public void deleteObjects(Collection<String> names) {
    names.forEach(objects::remove);
  }

  private synchronized WriteResult writeObject(
      String name, byte[] content, Optional<String> expectedEtag) {
    if (!getObject(name).map(StoredObject::etag).equals(expectedEtag)) {
      return new WriteResult.Rejected();
    }
    String etag = UUID.randomUUID().toString();
    writeTimes.put(name, clock.instant());
    objects.put(name, new StoredObject(content, etag));
    return new WriteResult.Accepted(etag);
  }
}
