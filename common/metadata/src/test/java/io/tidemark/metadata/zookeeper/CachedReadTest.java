package io.tidemark.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableList;
import io.tidemark.metadata.TestZooKeeper;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.curator.test.TestingServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a session follows a large document and a large directory. */
class CachedReadTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String PATH = "/numbers";

  record Numbers(List<Integer> values) {
    Numbers append(List<Integer> added) {
      return new Numbers(ImmutableList.<Integer>builder().addAll(values).addAll(added).build());
    }
  }

  /** Describes only appends correctly. */
  private static final class AppendDiffer implements DocumentDiffer<Numbers> {
    final AtomicInteger appliedCount = new AtomicInteger();

    @Override
    public Numbers createPatch(Numbers base, Numbers next) {
      return new Numbers(next.values().stream().skip(base.values().size()).toList());
    }

    @Override
    public Numbers applyPatch(Numbers base, Numbers patch) {
      appliedCount.incrementAndGet();
      return base.append(patch.values());
    }
  }

  private final AppendDiffer readerDiffer = new AppendDiffer();
  private TestingServer server;
  private ZooKeeperSession session;
  private Document<Numbers> writer;
  private Document<Numbers> reader;

  @BeforeEach
  void createDocument(@TempDir Path directory) throws Exception {
    server = TestZooKeeper.startServer(directory);
    session = new ZooKeeperSession(List.of(server.getConnectString()), null, TIMEOUT);
    session.getCurator().blockUntilConnected();
    writer = openDocument(new AppendDiffer());
    reader = openDocument(readerDiffer);
    appendNumber(writer, 1);
  }

  @AfterEach
  void stopServer() throws Exception {
    session.close();
    server.close();
  }

  @Test
  void readerDownloadsOnlyPatchesAndCanWriteAfterThem() {
    Numbers first = reader.readValue();
    assertThat(reader.readValue()).isSameAs(first);
    appendNumber(writer, 2);
    appendNumber(writer, 3);

    assertThat(reader.readValue().values()).containsExactly(1, 2, 3);
    assertThat(readerDiffer.appliedCount).hasValue(2);
    appendNumber(reader, 4);
    assertThat(openDocument(null).readValue().values()).containsExactly(1, 2, 3, 4);
  }

  /** A handle without a differ writes as release 0.6.0 does. */
  @Test
  void readerSeesAWriteWithoutAPatch() {
    var _ = reader.readValue();
    appendNumber(writer, 2);
    appendNumber(openDocument(null), 3);
    appendNumber(writer, 4);
    assertThat(reader.readValue().values()).containsExactly(1, 2, 3, 4);

    appendNumber(writer, 5);
    appendNumber(openDocument(null), 6);
    assertThat(reader.readValue().values()).containsExactly(1, 2, 3, 4, 5, 6);
    await().atMost(TIMEOUT).until(() -> reader.getCachedValue().values().size() == 6);
    appendNumber(openDocument(null), 7);
    await().atMost(TIMEOUT).until(() -> reader.getCachedValue().values().contains(7));
  }

  @Test
  void readerSeesAChangeThatNoSmallPatchDescribes() {
    var _ = reader.readValue();
    Numbers large = writer.updateValue(_ -> new Numbers(IntStream.range(1, 5000).boxed().toList()));
    assertThat(reader.readValue()).isEqualTo(large);

    writer.updateValue(_ -> new Numbers(List.of(9)));
    assertThat(reader.readValue().values()).containsExactly(9);
    assertThat(readerDiffer.appliedCount).hasValue(0);
  }

  /** The larger directory is reloaded after a delay. */
  @ParameterizedTest
  @ValueSource(ints = {10, 110})
  void directoryCacheFollowsChangesAndReconnections(int recordCount) throws Exception {
    var directory = new DocumentDirectory<>(session, "/records", Integer.class, /* batchSize= */ 4);
    IntStream.range(0, recordCount)
        .forEach(index -> directory.putValue("name-%03d".formatted(index), index));
    assertThat(directory.readValues()).isEqualTo(IntStream.range(0, recordCount).boxed().toList());
    await().atMost(TIMEOUT).until(() -> directory.getCachedValues().size() == recordCount);

    server.restart();
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              directory.deleteValue("name-000");
              directory.putValue("name-001", 11);
            });

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(directory.getCachedValues())
                    .hasSize(recordCount - 1)
                    .containsEntry("name-001", 11)
                    .doesNotContainKey("name-000"));
  }

  private Document<Numbers> openDocument(DocumentDiffer<Numbers> differ) {
    return new Document<>(session, PATH, Numbers.class, new Numbers(List.of()), differ);
  }

  private static void appendNumber(Document<Numbers> document, int number) {
    document.updateValue(
        current -> current.values().contains(number) ? current : current.append(List.of(number)));
  }
}
