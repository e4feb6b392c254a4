package io.tidemark.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStoreContract;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.StorageAccessException;
import io.tidemark.storage.WriteResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileObjectStoreTest extends ObjectStoreContract {
  private static final String NAME = "task/checkpoint.json";

  @TempDir private Path directory;

  /** Replaces {@link #NAME} under the directory in its argument, and prints the outcome's type. */
  static final class ReplacerProgram {
    private ReplacerProgram() {}

    public static void main(String[] arguments) {
      try (ObjectStore store = new FileObjectStore(Path.of(arguments[0]))) {
        String etag = store.getObject(NAME).orElseThrow().etag();
        IO.println(store.replaceObject(NAME, new byte[] {3}, etag).getClass().getSimpleName());
      }
    }
  }

  @Override
  protected ObjectStore openStore() {
    return ObjectStores.open("file://" + directory);
  }

  @Test
  void otherUsersCannotReadAnythingInAPublicRoot() throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    try (ObjectStore store = openStore()) {
      store.putImmutable("task/log/segment", new byte[] {1});
      store.putImmutable(NAME, new byte[] {1});
      var _ = store.replaceObject(NAME, new byte[] {2}, store.getObject(NAME).orElseThrow().etag());
    }

    for (String name : List.of("task", "task/log", "task/log/segment", NAME)) {
      assertThat(
              PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
          .as(name)
          .endsWith("---");
    }
  }

  @Test
  void superuserLeavesABackupToTheUserWhoWroteIt() throws IOException {
    assumeTrue(new UnixSystem().getUid() == 0, "only the superuser can change an owner");
    int serverId = 54_321;
    Path task = Files.createDirectory(directory.resolve("task"));
    Files.setAttribute(task, "unix:mode", 02775);
    for (Path path : List.of(directory, task)) {
      Files.setAttribute(path, "unix:uid", serverId);
      Files.setAttribute(path, "unix:gid", serverId + 1);
    }
    try (ObjectStore store = openStore()) {
      store.putImmutable("task/compacted/file", new byte[] {1});
      store.putImmutable(NAME, new byte[] {1});
      var _ = store.replaceObject(NAME, new byte[] {2}, store.getObject(NAME).orElseThrow().etag());
      store.putImmutable("other/file", new byte[] {1});
    }

    for (String name : List.of("task/compacted", "task/compacted/file", NAME)) {
      Path path = directory.resolve(name);
      assertThat(Files.readAttributes(path, "unix:uid,gid"))
          .as(name)
          .isEqualTo(Map.of("uid", serverId, "gid", serverId + 1));
      assertThat((int) Files.getAttribute(path, "unix:mode") & 07777)
          .isEqualTo(Files.isDirectory(path) ? 02770 : 0660);
    }
    assertThat(Files.getAttribute(directory.resolve("other/file"), "unix:uid")).isEqualTo(0);
  }

  /** Opening a FIFO blocks in the kernel and ignores interrupts, as a call on a hung mount does. */
  @Test
  void hungCallsOccupyNoCarrierOfVirtualThreads(@TempDir Path otherDirectory)
      throws IOException, InterruptedException {
    Path fifo = directory.resolve("hung");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    List<Thread> callers = new ArrayList<>();
    try (ObjectStore hungStore = openStore();
        ObjectStore otherStore = new FileObjectStore(otherDirectory)) {
      for (int index = 0; index < 300; index++) {
        callers.add(Thread.startVirtualThread(new FutureTask<>(() -> hungStore.getObject("hung"))));
      }
      try {
        await()
            .atMost(Duration.ofSeconds(30))
            .until(
                () ->
                    callers.stream().allMatch(caller -> caller.getState() == Thread.State.WAITING));
        var read = new FutureTask<>(() -> otherStore.containsObject("a"));
        Thread.startVirtualThread(read);
        assertThat(read).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(false);
      } finally {
        try (var _ = FileChannel.open(fifo, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
          for (Thread caller : callers) {
            caller.join();
          }
        }
      }
    }
  }

  @Test
  void plainReadOfACheckpointNeedsNoDirectorySync() {
    String name = "task/" + ObjectStores.CHECKPOINT_NAME;
    try (ObjectStore writer = new FileObjectStore(directory);
        ObjectStore reader =
            new FileObjectStore(
                directory,
                () -> {},
                (_, _) -> {
                  throw new IOException("No space left on device");
                })) {
      writer.putImmutable(name, new byte[] {1});

      assertThat(reader.getObject(name).orElseThrow().content()).containsExactly(1);
    }
  }

  @Test
  void readReturnsNoCheckpointVersionBeforeItIsDurable() {
    String name = "task/" + ObjectStores.CHECKPOINT_NAME;
    List<Byte> syncedVersions = new ArrayList<>();
    try (ObjectStore unsyncedWriter = new FileObjectStore(directory, () -> {}, (_, _) -> {});
        var reader =
            new FileObjectStore(
                directory,
                () -> {},
                (_, file) -> syncedVersions.add(Files.readAllBytes(directory.resolve(file))[0]))) {
      reader.enableCheckpointSync();
      unsyncedWriter.putImmutable(name, new byte[] {1});
      String etag = reader.getObject(name).orElseThrow().etag();
      var _ = unsyncedWriter.replaceObject(name, new byte[] {2}, etag);

      assertThat(reader.getObject(name).orElseThrow().content()).containsExactly(2);
      assertThat(reader.getObject(name)).isPresent();
      assertThat(syncedVersions).containsExactly((byte) 1, (byte) 2);
    }
  }

  @Test
  void refusesNameOutsideTheRoot() throws IOException {
    ObjectStore store = new FileObjectStore(Files.createDirectory(directory.resolve("root")));
    assertThatThrownBy(() -> store.createObject("../outside", new byte[1]))
        .isInstanceOf(InvalidInputException.class);
    assertThat(directory.resolve("outside")).doesNotExist();
  }

  @Test
  void refusesMissingRootUntilItExists() throws IOException {
    Path root = directory.resolve("backup root");
    ObjectStore store = new FileObjectStore(root);
    assertThatThrownBy(() -> store.createObject(NAME, new byte[1]))
        .isInstanceOf(StorageAccessException.class)
        .hasMessageContaining(root + " does not exist");
    assertThatThrownBy(() -> store.getObject(NAME)).isInstanceOf(StorageAccessException.class);
    assertThat(directory).isEmptyDirectory();

    Files.createDirectory(root);
    assertThat(store.containsObject(NAME)).isFalse();
    store.putImmutable(NAME, new byte[1]);
    assertThat(store.containsObject(NAME)).isTrue();
    assertThat(store.containsObject("task")).isFalse();
  }

  @Test
  void failsWhileAnotherDirectoryIsAtItsPath() throws IOException {
    Path root = Files.createDirectory(directory.resolve("root"));
    ObjectStore store = new FileObjectStore(root);
    String etag = createCheckpoint(store);
    Path moved = Files.move(root, directory.resolve("moved"));
    Files.createDirectories(root.resolve("task"));
    Files.copy(moved.resolve(NAME), root.resolve(NAME));

    assertThat(store.isStale()).isTrue();
    assertThat(store.createObject("a", new byte[1])).isInstanceOf(WriteResult.Unknown.class);
    assertThat(store.replaceObject(NAME, new byte[2], etag))
        .isInstanceOf(WriteResult.Unknown.class);
    for (Runnable call :
        List.<Runnable>of(
            () -> store.getObject(NAME),
            () -> store.containsObject(NAME),
            () -> store.listObjects(""),
            () -> store.deleteObjects(List.of(NAME)))) {
      assertThatThrownBy(call::run)
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("replaced or remounted");
    }
    assertThat(root.resolve("a")).doesNotExist();
    assertThat(root.resolve(NAME)).hasBinaryContent(new byte[] {1});
    assertThat(moved.resolve(NAME)).hasBinaryContent(new byte[] {1});

    Files.move(root, directory.resolve("copy"));
    Files.move(moved, root);
    assertThat(store.isStale()).isFalse();
    assertThat(store.containsObject(NAME)).isTrue();
  }

  @Test
  void pausedWriterNeitherBlocksNorOverwritesItsSuccessor() {
    ObjectStore store =
        new FileObjectStore(
            directory, () -> assertThat(replaceInAnotherProcess()).isEqualTo("Accepted"));

    assertThat(store.replaceObject(NAME, new byte[] {2}, createCheckpoint(store)))
        .isNotInstanceOf(WriteResult.Accepted.class);
    assertThat(directory.resolve(NAME)).hasBinaryContent(new byte[] {3});
  }

  @Test
  void syncsContentAndThenEveryAncestorDirectory() throws IOException {
    ObjectStore store = openStore();
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      var _ = store.replaceObject(NAME, new byte[] {2}, createCheckpoint(store));
      recording.stop();
      Path recordingFile = directory.resolve("recording.jfr");
      recording.dump(recordingFile);

      assertThat(
              RecordingFile.readAllEvents(recordingFile).stream()
                  .filter(e -> e.getThread().getJavaThreadId() == Thread.currentThread().threadId())
                  .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                  .map(event -> event.getString("path").replaceAll("-[-0-9a-f]+$", "")))
          .containsExactly(
              "task/.create", "./task", ".", "task/.checkpoint.json.replace", "./task", ".");
    }
  }

  private static String createCheckpoint(ObjectStore store) {
    return ((WriteResult.Accepted) store.createObject(NAME, new byte[] {1})).etag();
  }

  private String replaceInAnotherProcess() {
    try (var output =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--class-path=" + System.getProperty("java.class.path"),
                ReplacerProgram.class.getName(),
                directory.toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start()
            .inputReader()) {
      return output.lines().toList().getLast();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void readIsRetriedAfterAStaleFileHandle() throws IOException {
    var attemptCount = new AtomicInteger();

    int successfulAttempt =
        FileObjectStore.retryRead(
            () -> {
              if (attemptCount.incrementAndGet() < 3) {
                throw new IOException("Stale file handle");
              }
              return attemptCount.get();
            });

    assertThat(successfulAttempt).isEqualTo(3);
  }
}
