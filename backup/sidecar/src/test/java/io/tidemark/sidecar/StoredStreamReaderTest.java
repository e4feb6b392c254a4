package io.tidemark.sidecar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredStreamReaderTest {
  private static final Duration LATENCY = Duration.ofSeconds(6);
  private static final GroupId GROUP = new GroupId(1);

  private final List<Duration> agesAtResponses = new ArrayList<>();
  private final StoredStreamReader reader =
      new StoredStreamReader(
          this::openSlowStore,
          new Ticker() {
            @Override
            public long read() {
              return nanos;
            }
          });

  private TaskSpec spec;
  private long nanos;
  private boolean isListingBroken;

  @BeforeEach
  void createCheckpoint(@TempDir Path directory) {
    var name = new TaskName("task");
    IncarnationId incarnation = IncarnationId.generate();
    String url = "file://" + directory;
    spec = new TaskSpec(name, incarnation, url, 1, KeyRanges.ALL, TaskSpec.DEFAULT_FLUSH_INTERVAL);
    try (ObjectStore store = ObjectStores.open(url)) {
      new CheckpointStore(store, new BackupLayout(name, incarnation))
          .createCheckpoint(
              new TaskDescriptor(
                  name, incarnation, "test", 1, Optional.empty(), /* encrypted= */ false));
    }
  }

  @Test
  void slowStorageThatAnswersIsNoStall() {
    var _ = reader.readStream(spec, GROUP);

    assertThat(agesAtResponses).hasSizeGreaterThan(1).containsOnly(LATENCY);
  }

  @Test
  void retriesThatFailAfterAResponseAreAStall() {
    isListingBroken = true;
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> reader.readStream(spec, GROUP))
          .isInstanceOf(UnavailableException.class);
    }

    assertThat(agesAtResponses.getLast()).isGreaterThan(LATENCY.multipliedBy(2));
  }

  private ObjectStore openSlowStore(String url) {
    ObjectStore store = ObjectStores.open(url);
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          boolean isListing = method.getName().equals("listObjects");
          if (isListing || method.getName().equals("getObject")) {
            nanos += LATENCY.toNanos();
            agesAtResponses.add(
                reader
                    .addReadAges(
                        Map.of("task", Duration.ZERO), RegistryState.EMPTY.registerTask(spec))
                    .get("task"));
          }
          if (isListing && isListingBroken) {
            throw new UnavailableException("the listing has failed");
          }
          return method.invoke(store, arguments);
        });
  }
}
