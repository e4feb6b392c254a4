package io.tidemark.replication.snapshot;

import static io.tidemark.replication.FileSyncs.recordSyncs;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tidemark.api.UnavailableException;
import io.tidemark.protocol.DamagedFileException;
import io.tidemark.runtime.config.ScrubSchedule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In these snapshots, a file named *.table is intact if all of its bytes are zero. */
class CheckedRaftSnapshotStorageTest implements EmbeddedChecksums {
  private static final int TABLE_BYTES = 5 << 19;
  private static final String LISTING = "__raft_snapshot_meta";

  @TempDir Path directory;
  private final List<String> damageReports = new CopyOnWriteArrayList<>();
  private long sentBytes;
  private long disconnectionBytes = Long.MAX_VALUE;
  private UnaryOperator<ByteString> network = UnaryOperator.identity();

  @Override
  public boolean hasEmbeddedChecksums(String name) {
    return name.endsWith(".table");
  }

  @Override
  public void verifyEmbeddedChecksums(Path file) throws IOException {
    for (byte value : Files.readAllBytes(file)) {
      if (value != 0) {
        throw new DamagedFileException(file + " has a bad block");
      }
    }
  }

  @Test
  void detectsEveryFlippedBitOfTheListOfFiles() throws IOException {
    saveSnapshot(openStorage("a"), 300, "state");
    Path file = directory.resolve("a/snapshot_300/" + LISTING);

    for (int bit = 0; bit < Files.size(file) * Byte.SIZE; bit++) {
      flipBit(file, bit);
      assertThatThrownBy(() -> openStorage("a"), "bit=%d", bit)
          .isInstanceOf(DamagedFileException.class);
      flipBit(file, bit);
    }
    assertThat(readIndex(openStorage("a"))).isEqualTo(300);
  }

  @Test
  void refusesToRecoverADamagedOrMissingFile() throws IOException {
    saveSnapshot(openStorage("a"), 5, "state", "1.table");

    flipBit(directory.resolve("a/snapshot_5/state"), 3);
    assertThatThrownBy(() -> openStorage("a")).hasMessageContainingAll("state", "checksum");
    flipBit(directory.resolve("a/snapshot_5/state"), 3);
    Files.delete(directory.resolve("a/snapshot_5/1.table"));
    assertThatThrownBy(() -> openStorage("a")).hasMessageEndingWith("1.table is missing");
  }

  @Test
  void syncsNewFilesAndDirectoriesBeforeItRenamesTheSnapshot() throws IOException {
    CheckedRaftSnapshotStorage storage = openStorage("a");

    assertThat(recordSyncs(directory.resolve("a"), () -> saveSnapshot(storage, 5, "nested/state")))
        .containsExactly(
            "temp/nested/state", "temp/nested", "temp", "temp/" + LISTING + ".tmp", "temp", "");
  }

  @Test
  void syncsEachDownloadedFile() throws IOException {
    CheckedRaftSnapshotStorage leader = openStorage("a");
    saveSnapshot(leader, 5, "state", "1.table");
    CheckedRaftSnapshotStorage follower = openStorage("b");

    assertThat(recordSyncs(directory.resolve("b"), () -> downloadSnapshot(leader, follower)))
        .map(path -> path.replaceAll("[0-9a-f]{32}", "FILE"))
        .containsExactly(
            "download/a/FILE.partial",
            "download/a/FILE.partial",
            "temp",
            "temp/" + LISTING + ".tmp",
            "temp",
            "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"state", "1.table"})
  void senderReportsItsDamageAndTheReceiverKeepsItsSnapshot(String name) throws IOException {
    CheckedRaftSnapshotStorage leader = openStorage("a");
    CheckedRaftSnapshotStorage follower = openStorage("b");
    saveSnapshot(follower, 2, "old");
    saveSnapshot(leader, 5, "state", "1.table");
    flipBit(directory.resolve("a/snapshot_5").resolve(name), 3);

    assertThat(downloadSnapshot(leader, follower)).isEqualTo(RaftError.EAGAIN);

    assertThat(damageReports).containsExactly("a");
    assertThat(readIndex(openStorage("b"))).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"state", "1.table"})
  void receiverDiscardsAFileThatWasDamagedInTransit(String name) throws IOException {
    CheckedRaftSnapshotStorage leader = openStorage("a");
    CheckedRaftSnapshotStorage follower = openStorage("b");
    saveSnapshot(leader, 5, name);
    network = data -> ByteString.copyFromUtf8("x").concat(data.substring(1));

    assertThat(downloadSnapshot(leader, follower)).isEqualTo(RaftError.EAGAIN);
    assertThat(follower.open()).isNull();

    network = UnaryOperator.identity();
    assertThat(downloadSnapshot(leader, follower)).isEqualTo(RaftError.SUCCESS);
    assertThat(damageReports).isEmpty();
  }

  @Test
  void resumesAcrossDisconnectionsRestartsAndOtherLeaders() throws IOException {
    List<CheckedRaftSnapshotStorage> leaders = List.of(openStorage("a"), openStorage("c"));
    saveSnapshot(leaders.getFirst(), 5, "1.table", "2.table");
    saveSnapshot(leaders.getLast(), 6, "3.table", "4.table");

    // Each attempt gets less than one file. A file has three chunks.
    RaftError result = RaftError.EAGAIN;
    for (int attempt = 0; attempt < 11; attempt++) {
      assertThat(result).isEqualTo(RaftError.EAGAIN);
      disconnectionBytes = sentBytes + 1;
      result = downloadSnapshot(leaders.get(attempt % 2), openStorage("b"));
    }

    assertThat(result).isEqualTo(RaftError.SUCCESS);
    assertThat(directory.resolve("b/snapshot_5/2.table")).hasSize(TABLE_BYTES);
    assertThat(directory.resolve("b/download")).doesNotExist();
  }

  /** Expected to fail: a download reuses no file of another leader, even an equal one. */
  @Test
  void knownIssueDownloadStartsOverAtALeaderChange() throws IOException {
    CheckedRaftSnapshotStorage firstLeader = openStorage("a");
    CheckedRaftSnapshotStorage nextLeader = openStorage("c");
    saveSnapshot(firstLeader, 5, "1.table", "2.table");
    saveSnapshot(nextLeader, 5, "1.table", "2.table");
    disconnectionBytes = TABLE_BYTES;
    assertThat(downloadSnapshot(firstLeader, openStorage("b"))).isEqualTo(RaftError.EAGAIN);
    disconnectionBytes = Long.MAX_VALUE;

    assertThat(downloadSnapshot(nextLeader, openStorage("b"))).isEqualTo(RaftError.SUCCESS);

    assertThatThrownBy(() -> assertThat(sentBytes).isEqualTo(2L * TABLE_BYTES))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but was: " + 3 * TABLE_BYTES);
  }

  @Test
  void downloadsOnlyTheChangedFilesOfTheNextSnapshot() throws IOException {
    CheckedRaftSnapshotStorage leader = openStorage("a");
    CheckedRaftSnapshotStorage follower = openStorage("b");
    saveSnapshot(leader, 5, "1.table", "2.table");
    assertThat(downloadSnapshot(leader, follower)).isEqualTo(RaftError.SUCCESS);
    saveSnapshot(leader, 9, "2.table", "3.table");

    assertThat(downloadSnapshot(leader, follower)).isEqualTo(RaftError.SUCCESS);

    assertThat(sentBytes).isEqualTo(3 * TABLE_BYTES);
    assertThat(directory.resolve("b").toFile().list()).containsExactly("snapshot_9");
    assertThat(readIndex(openStorage("b"))).isEqualTo(9);
  }

  @Test
  void keepsAReplacedSnapshotUntilItsReaderIsClosed() throws IOException {
    CheckedRaftSnapshotStorage storage = openStorage("a");
    saveSnapshot(storage, 5, "state");

    try (var _ = storage.open()) {
      saveSnapshot(storage, 9, "state");
      assertThat(directory.resolve("a/snapshot_5/state")).exists();
    }
    assertThat(directory.resolve("a/snapshot_5")).doesNotExist();
  }

  @Test
  void scrubberFindsDamageInAFileThatNothingReads() throws IOException {
    saveSnapshot(openStorage("a"), 5, "1.table", "2.table", "3.table");
    flipBit(directory.resolve("a/snapshot_5/2.table"), 3);
    CheckedRaftSnapshotStorage storage = openStorage("a");

    storage.startScrubbing(new ScrubSchedule(Duration.ofMillis(100)));

    await().atMost(Duration.ofSeconds(60)).until(() -> damageReports.contains("a"));
    storage.shutdown();
  }

  @Test
  void exchangesSnapshotsWithEarlierReleases() throws IOException {
    LocalSnapshotStorage oldStorage = openOldStorage("a");
    try (SnapshotWriter writer = oldStorage.create()) {
      writeFiles(writer, 5, "state", "1.table");
      writer.addFile("state");
      writer.addFile("1.table");
    }

    assertThat(readIndex(openStorage("a"))).isEqualTo(5);
    assertThat(downloadSnapshot(oldStorage, openStorage("b"))).isEqualTo(RaftError.SUCCESS);
    assertThat(readIndex(openOldStorage("b"))).isEqualTo(5);

    flipBit(directory.resolve("a/snapshot_5/1.table"), 3);
    assertThat(downloadSnapshot(oldStorage, openStorage("c"))).isEqualTo(RaftError.EAGAIN);
    Files.move(directory.resolve("a/snapshot_5"), directory.resolve("a/snapshot_4"));
    assertThatThrownBy(() -> openStorage("a")).hasMessageContaining("last_included_index=5");
  }

  private CheckedRaftSnapshotStorage openStorage(String node) throws IOException {
    var storage =
        new CheckedRaftSnapshotStorage(
            Files.createDirectories(directory.resolve(node)),
            new Endpoint(node, 1),
            this,
            _ -> damageReports.add(node),
            (_, request, _) -> sendChunk((GetFileRequest) request),
            Runnable::run);
    var _ = storage.recoverSnapshot();
    return storage;
  }

  private LocalSnapshotStorage openOldStorage(String node) {
    var storage =
        new LocalSnapshotStorage(directory.resolve(node).toString(), "", new RaftOptions());
    storage.setServerAddr(new Endpoint(node, 1));
    assertThat(storage.init(null)).isTrue();
    return storage;
  }

  private CompletableFuture<Message> sendChunk(GetFileRequest request) {
    if (sentBytes >= disconnectionBytes) {
      return CompletableFuture.failedFuture(new UnavailableException("disconnected"));
    }
    Message response = FileService.getInstance().handleGetFile(request, null);
    if (response instanceof GetFileResponse chunk
        && !chunk.getData().isEmpty()
        && !request.getFilename().equals(LISTING)) {
      sentBytes += chunk.getData().size();
      response = chunk.toBuilder().setData(network.apply(chunk.getData())).build();
    }
    return CompletableFuture.completedFuture(response);
  }

  private static RaftError downloadSnapshot(SnapshotStorage leader, SnapshotStorage follower)
      throws IOException {
    var options = new SnapshotCopierOptions();
    options.setNodeOptions(new NodeOptions());
    try (SnapshotReader offer = leader.open();
        SnapshotCopier download = follower.startToCopyFrom(offer.generateURIForCopy(), options);
        var _ = download.getReader()) {
      return download.getRaftError();
    }
  }

  private static void saveSnapshot(SnapshotStorage storage, long index, String... names)
      throws IOException {
    try (SnapshotWriter writer = storage.create()) {
      writeFiles(writer, index, names);
    }
  }

  private static void writeFiles(SnapshotWriter writer, long index, String... names)
      throws IOException {
    for (String name : names) {
      Path file = Path.of(writer.getPath(), name);
      Files.createDirectories(requireNonNull(file.getParent()));
      Files.write(file, new byte[name.endsWith(".table") ? TABLE_BYTES : 100]);
    }
    writer.saveMeta(
        SnapshotMeta.newBuilder().setLastIncludedIndex(index).setLastIncludedTerm(1).build());
  }

  private static long readIndex(SnapshotStorage storage) throws IOException {
    try (SnapshotReader reader = storage.open()) {
      return reader.load().getLastIncludedIndex();
    }
  }

  private static void flipBit(Path file, int bit) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    contents[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    Files.write(file, contents);
  }
}
