package io.tidemark.stripedstorage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStoreContract;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.ObjectSummary;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StripedObjectStoreTest extends ObjectStoreContract {
  @TempDir Path firstDirectory;
  @TempDir Path secondDirectory;

  @Override
  protected ObjectStore openStore() {
    return new StripedObjectStore(
        "striped://bucket/",
        List.of(() -> openDirectory(firstDirectory), () -> openDirectory(secondDirectory)));
  }

  private static ObjectStore openDirectory(Path directory) {
    return ObjectStores.open(directory.toUri().toString());
  }

  @Test
  void spreadsOnlyDataFilesAndListsThemInOrder() {
    List<String> names =
        List.of(
            "t/checkpoint.json",
            "t/log/1.segment",
            "t/snapshot/1/a.snapshot",
            "t/snapshot/1/b.snapshot",
            "t/snapshot/2/c.snapshot",
            "t/snapshot/2/d.snapshot",
            "t/window");
    try (ObjectStore store = openStore();
        ObjectStore second = openDirectory(secondDirectory)) {
      names.forEach(name -> store.putImmutable(name, new byte[1]));

      assertThat(store.listObjects("t/")).map(ObjectSummary::name).isEqualTo(names);
      assertThat(store.listDirectories("t/snapshot/")).containsExactly("1", "2");
      assertThat(second.listObjects(""))
          .hasSize(2)
          .allMatch(object -> object.name().endsWith(".snapshot"));
      assertThat(names).allMatch(store::containsObject);

      store.deleteObjects(names);
      assertThat(store.listObjects("")).isEmpty();
    }
  }
}
