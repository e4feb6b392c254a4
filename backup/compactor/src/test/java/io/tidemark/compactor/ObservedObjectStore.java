package io.tidemark.compactor;

import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StoredObject;
import io.tidemark.storage.WriteResult;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Records the reads and listings of a store. */
class ObservedObjectStore implements ObjectStore {
  /** For each listing, the name after which it starts. */
  final List<String> listingStarts = new CopyOnWriteArrayList<>();

  final List<String> readNames = new CopyOnWriteArrayList<>();
  final AtomicLong readBytes = new AtomicLong();

  private final ObjectStore store;
  private final Consumer<String> beforeRead;

  ObservedObjectStore(ObjectStore store) {
    this(store, _ -> {});
  }

  ObservedObjectStore(ObjectStore store, Consumer<String> beforeRead) {
    this.store = store;
    this.beforeRead = beforeRead;
  }

  @Override
  public String getUrl() {
    return store.getUrl();
  }

  @Override
  public Optional<StoredObject> getObject(String name) {
    startRead(name);
    Optional<StoredObject> object = store.getObject(name);
    object.ifPresent(stored -> readBytes.addAndGet(stored.content().length));
    return object;
  }

  @Override
  public Optional<byte[]> getRange(String name, long offset, int length) {
    startRead(name);
    Optional<byte[]> content = store.getRange(name, offset, length);
    content.ifPresent(bytes -> readBytes.addAndGet(bytes.length));
    return content;
  }

  private void startRead(String name) {
    readNames.add(name);
    beforeRead.accept(name);
  }

  @Override
  public WriteResult createObject(String name, byte[] content) {
    return store.createObject(name, content);
  }

  @Override
  public WriteResult replaceObject(String name, byte[] content, String expectedEtag) {
    return store.replaceObject(name, content, expectedEtag);
  }

  @Override
  public Stream<ObjectSummary> listObjects(String directory, String startAfter) {
    listingStarts.add(startAfter.compareTo(directory) > 0 ? startAfter : directory);
    return store.listObjects(directory, startAfter);
  }

  @Override
  public List<String> listDirectories(String directory) {
    return store.listDirectories(directory);
  }

  @Override
  public void deleteObjects(Collection<String> names) {
    store.deleteObjects(names);
  }
}
