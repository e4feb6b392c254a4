package io.tidemark.archive.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.InvalidInputException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileObjectStoreTest extends ObjectStoreContract {
  @TempDir private Path directory;

  @Override
  ObjectStore openStore() {
    return ObjectStores.open("file://" + directory.resolve("backup root"));
  }

  @Test
  void refusesNameOutsideTheRoot() {
    assertThatThrownBy(() -> openStore().createObject("../outside", new byte[1]))
        .isInstanceOf(InvalidInputException.class);
    assertThat(directory).isEmptyDirectory();
  }
}
