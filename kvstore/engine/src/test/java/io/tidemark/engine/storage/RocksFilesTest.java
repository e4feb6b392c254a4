package io.tidemark.engine.storage;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class RocksFilesTest {
  /** A database starts its pending compactions as soon as it opens. */
  @Test
  void checksFileSizesDuringCompactions(@TempDir Path directory)
      throws RocksDBException, ExecutionException, InterruptedException {
    try (RocksDB database = RocksDB.open(directory.toString());
        var executor = Executors.newSingleThreadExecutor()) {
      Future<?> compactions =
          executor.submit(() -> RocksCalls.runUnchecked(() -> replaceFiles(database)));

      while (!compactions.isDone()) {
        assertThatNoException().isThrownBy(() -> RocksFiles.checkFileSizes(database));
      }
      compactions.get();
    }
  }

  private static void replaceFiles(RocksDB database) throws RocksDBException {
    for (int round = 0; round < 100; round++) {
      database.put(new byte[] {(byte) round}, new byte[1]);
      database.compactRange();
      database.put(new byte[] {Byte.MAX_VALUE}, new byte[1]);
      database.compactRange();
    }
  }
}
