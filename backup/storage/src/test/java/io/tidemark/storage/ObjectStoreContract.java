package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The behavior that every {@link ObjectStore} must have. */
public abstract class ObjectStoreContract {
  private static final byte[] CONTENT = {1, 2, 3, 4};

  private ObjectStore store;

  /** Opens an empty store. */
  protected abstract ObjectStore openStore();

  @BeforeEach
  final void createStore() {
    store = openStore();
  }

  @AfterEach
  final void closeStore() {
    store.close();
  }

  @Test
  final void readsWholeObjectsAndRanges() {
    WriteResult result = store.createObject("a/b", CONTENT);

    StoredObject stored = store.getObject("a/b").orElseThrow();
    assertThat(result).isEqualTo(new WriteResult.Accepted(stored.etag()));
    assertThat(stored.content()).isEqualTo(CONTENT);
    assertThat(store.getRange("a/b", 1, 2).orElseThrow()).containsExactly(2, 3);
    assertThat(store.getRange("a/b", 3, 9).orElseThrow()).containsExactly(4);
    assertThat(store.getRange("a/b", 9, 1).orElseThrow()).isEmpty();
    assertThat(store.getObject("a/missing")).isEmpty();
    assertThat(store.getRange("missing/b", 0, 1)).isEmpty();
  }

  @Test
  final void readsTheClockThatDatesItsObjectsAndKeepsNoObject() {
    store.putImmutable("task/before", CONTENT);
    Instant time = store.readTime("task/").orElseThrow();
    store.putImmutable("task/later", CONTENT);

    List<ObjectSummary> objects = store.listObjects("").toList();
    assertThat(objects).hasSize(2);
    assertThat(time)
        .isBetween(
            objects.getFirst().lastModified().minusSeconds(1),
            objects.getLast().lastModified().plusSeconds(1));
  }

  @Test
  final void passesTheProbeAndKeepsNoObject() {
    ConditionalWriteProbe.checkStorage(store, "task/");

    assertThat(store.listObjects("")).isEmpty();
  }

  @Test
  final void immutablePutIsIdempotentAndNeverOverwrites() {
    store.putImmutable("a", CONTENT);
    store.putImmutable("a", CONTENT);

    assertThatThrownBy(() -> store.putImmutable("a", Arrays.copyOf(CONTENT, 3)))
        .hasMessageContaining("different content");
    assertThat(store.getObject("a").orElseThrow().content()).isEqualTo(CONTENT);
  }

  @Test
  final void concurrentReplacementsLoseNoUpdate() {
    store.putImmutable("counter", new byte[] {0});

    long acceptedCount =
        IntStream.range(0, 120)
            .parallel()
            .mapToObj(_ -> store.getObject("counter").orElseThrow())
            .map(
                read ->
                    store.replaceObject(
                        "counter", new byte[] {(byte) (read.content()[0] + 1)}, read.etag()))
            .filter(WriteResult.Accepted.class::isInstance)
            .count();

    assertThat(acceptedCount)
        .isPositive()
        .isEqualTo(store.getObject("counter").orElseThrow().content()[0]);
  }

  @Test
  final void listsInNameOrderAcrossDirectories() {
    List<String> names = List.of("log/a-1/x", "log/a/x", "log/a/y/z", "log/b");
    names.reversed().forEach(name -> store.putImmutable(name, CONTENT));
    store.putImmutable("logs", CONTENT);

    assertThat(store.listObjects("log/").map(ObjectSummary::name)).containsExactlyElementsOf(names);
    assertThat(store.listObjects("log/", "log/a/x").map(ObjectSummary::name))
        .containsExactly("log/a/y/z", "log/b");
    assertThat(store.listObjects("log/")).allMatch(object -> object.sizeBytes() == CONTENT.length);
    assertThat(store.listDirectories("log/")).containsExactlyInAnyOrder("a", "a-1");
    assertThat(store.listDirectories("missing/")).isEmpty();
  }

  @Test
  final void listsAndDeletesMoreThanOnePage() {
    List<String> names = IntStream.range(0, 1100).mapToObj("log/%04d"::formatted).toList();
    names.parallelStream().forEach(name -> store.putImmutable(name, CONTENT));
    assertThat(store.listObjects("log/").map(ObjectSummary::name).toList()).isEqualTo(names);

    store.deleteObjects(names);
    store.deleteObjects(List.of("log/missing"));

    assertThat(store.listObjects("")).isEmpty();
  }
}
