package io.tidemark.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.engine.storage.RowIterator;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.storage.StorageReadView;
import io.tidemark.engine.storage.StorageReader;
import io.tidemark.engine.storage.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares two storages that share a row cache with sorted maps, through every kind of write. */
class BufferedRowsTest {
  private static final int KEY_COUNT = 600;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void readsSeeEveryEarlierWrite(int seed, @TempDir Path directory) throws IOException {
    var random = new Random(seed);
    try (var resources = new StoreResources(1 << 20, 16 << 20, 64);
        Storage first = resources.createStorage(directory.resolve("first"));
        Storage second = resources.createStorage(directory.resolve("second"))) {
      List<Storage> storages = List.of(first, second);
      List<NavigableMap<Key, byte[]>> models = List.of(new TreeMap<>(), new TreeMap<>());
      for (int step = 0; step < 30_000; step++) {
        int index = random.nextInt(2);
        Storage storage = storages.get(index);
        NavigableMap<Key, byte[]> model = models.get(index);
        if (random.nextInt(2000) == 0) {
          Path checkpoint = directory.resolve("checkpoint-" + step);
          storage.startCheckpoint(checkpoint).run();
          storages.get(1 - index).loadCheckpoint(checkpoint);
          models.get(1 - index).clear();
          models.get(1 - index).putAll(model);
        } else {
          runOperation(storage, model, random);
        }
        Key key = createKey(random.nextInt(KEY_COUNT));
        assertThat(storage.findValue(Table.LATEST, key)).isEqualTo(model.get(key));
      }
    }
  }

  private static void runOperation(
      Storage storage, NavigableMap<Key, byte[]> model, Random random) {
    Key key = createKey(random.nextInt(KEY_COUNT));
    byte[] value = new byte[random.nextInt(random.nextInt(100) == 0 ? 500_000 : 300)];
    random.nextBytes(value);
    switch (random.nextInt(1000)) {
      case 0 -> {
        storage.deleteRanges(Table.LATEST, List.of(new KeyRange(key, Key.MAXIMUM)));
        model.tailMap(key).clear();
      }
      case 1, 2 -> {
        var file = storage.createFile(List.of(Map.entry(key, value)));
        storage.ingestFile(Table.LATEST, KeyRanges.of(KeyRange.ALL), file, Optional.empty());
        model.put(key, value);
        assertThat(storage.findValue(Table.LATEST, key)).isEqualTo(value);
      }
      case 3, 4 -> checkRows(storage, model);
      case 5, 6 -> {
        try (StorageReadView snapshot = storage.openSnapshot()) {
          storage.putRow(Table.LATEST, key, value);
          checkRows(snapshot, model);
          model.put(key, value);
        }
      }
      default -> {
        if (random.nextInt(5) == 0) {
          storage.deleteRow(Table.LATEST, key);
          model.remove(key);
        } else {
          storage.putRow(Table.LATEST, key, value);
          model.put(key, value);
        }
      }
    }
  }

  private static void checkRows(StorageReader reader, Map<Key, byte[]> expectedRows) {
    Map<Key, byte[]> storedRows = new TreeMap<>();
    try (RowIterator rows = reader.openIterator(Table.LATEST, List.of(KeyRange.ALL))) {
      while (rows.advanceRow()) {
        storedRows.put(rows.getKey(), rows.getValue());
      }
    }
    assertThat(storedRows).containsExactlyEntriesOf(expectedRows);
  }

  private static Key createKey(int index) {
    return Key.ofUtf8("k" + index);
  }
}
