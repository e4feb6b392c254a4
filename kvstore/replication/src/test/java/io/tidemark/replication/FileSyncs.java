package io.tidemark.replication;

import static java.util.Comparator.comparing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/** Observes the file syncs of this JVM through Flight Recorder. */
public final class FileSyncs {
  /** An operation on files. */
  public interface Action {
    void run() throws IOException;
  }

  private FileSyncs() {}

  /** Returns the paths that {@code action} syncs, in order and relative to {@code directory}. */
  public static List<String> recordSyncs(Path directory, Action action) throws IOException {
    Path dumpFile = Files.createTempFile("syncs", ".jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.run();
      recording.stop();
      recording.dump(dumpFile);
      return RecordingFile.readAllEvents(dumpFile).stream()
          .sorted(comparing(RecordedEvent::getStartTime))
          .map(event -> Path.of(event.getString("path")))
          .filter(path -> path.startsWith(directory))
          .map(path -> directory.relativize(path).toString())
          .toList();
    } finally {
      Files.delete(dumpFile);
    }
  }
}
