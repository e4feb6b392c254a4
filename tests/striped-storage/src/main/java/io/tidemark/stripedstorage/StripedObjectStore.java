package io.tidemark.stripedstorage;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StoredObject;
import io.tidemark.storage.WriteResult;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Spreads the data files of snapshots and compacted logs over several stores, by a hash of their
 * names. Every other object is in the first store, so conditional writes and the log's listings are
 * those of one server. Thread-safe.
 */
final class StripedObjectStore implements ObjectStore {
  private static final Pattern STRIPED_NAME = Pattern.compile(".*\\.(snapshot|compacted|image)");
  private static final Pattern UNSTRIPED_DIRECTORY = Pattern.compile("(.*/)?(log|audit|parts)/.*");
  private static final int PARALLEL_LISTINGS = 32;

  private final String url;
  private final List<Supplier<ObjectStore>> openers;

  /** Opened on first use, because most handles touch only the first. */
  private final Map<Integer, ObjectStore> storesByIndex = new ConcurrentHashMap<>();

  StripedObjectStore(String url, List<Supplier<ObjectStore>> openers) {
    this.url = url;
    this.openers = openers;
  }

  private ObjectStore getStore(int index) {
    return storesByIndex.computeIfAbsent(index, _ -> openers.get(index).get());
  }

  private ObjectStore selectStore(String name) {
    return getStore(
        STRIPED_NAME.matcher(name).matches() ? Math.floorMod(name.hashCode(), openers.size()) : 0);
  }

  /** Applies {@code list} to each store that can have an object in {@code directory}. */
  private <T> List<T> listStores(String directory, Function<ObjectStore, T> list) {
    return IntStream.range(0, UNSTRIPED_DIRECTORY.matcher(directory).matches() ? 1 : openers.size())
        .boxed()
        .gather(Gatherers.mapConcurrent(PARALLEL_LISTINGS, index -> list.apply(getStore(index))))
        .toList();
  }

  @Override
  public String getUrl() {
    return url;
  }

  @Override
  public Optional<StoredObject> getObject(String name) {
    return selectStore(name).getObject(name);
  }

  @Override
  public Optional<byte[]> getRange(String name, long offset, int length) {
    return selectStore(name).getRange(name, offset, length);
  }

  @Override
  public boolean containsObject(String name) {
    return selectStore(name).containsObject(name);
  }

  @Override
  public boolean mayReplaceMissingObjects() {
    return getStore(0).mayReplaceMissingObjects();
  }

  @Override
  public boolean mayLoseReplacedObject(String name) {
    return selectStore(name).mayLoseReplacedObject(name);
  }

  @Override
  public Optional<Instant> readTime(String directory) {
    return getStore(0).readTime(directory);
  }

  @Override
  public WriteResult createObject(String name, byte[] content) {
    return selectStore(name).createObject(name, content);
  }

  @Override
  public WriteResult replaceObject(String name, byte[] content, String expectedEtag) {
    return selectStore(name).replaceObject(name, content, expectedEtag);
  }

  @Override
  public void putImmutable(String name, byte[] content) {
    selectStore(name).putImmutable(name, content);
  }

  @Override
  public Stream<ObjectSummary> listObjects(String directory, String startAfter) {
    List<Iterator<ObjectSummary>> listings =
        listStores(
            directory,
            store -> {
              Iterator<ObjectSummary> objects = store.listObjects(directory, startAfter).iterator();
              var _ = objects.hasNext(); // Requests the first page.
              return objects;
            });
    return Streams.stream(
        Iterators.mergeSorted(listings, Comparator.comparing(ObjectSummary::name)));
  }

  @Override
  public List<String> listDirectories(String directory) {
    return listStores(directory, store -> store.listDirectories(directory)).stream()
        .flatMap(List::stream)
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void deleteObjects(Collection<String> names) {
    names.stream()
        .collect(Collectors.groupingBy(this::selectStore))
        .forEach(ObjectStore::deleteObjects);
  }

  @Override
  public void close() {
    storesByIndex.values().forEach(ObjectStore::close);
  }
}
