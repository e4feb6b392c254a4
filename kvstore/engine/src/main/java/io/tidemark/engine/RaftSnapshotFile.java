package io.tidemark.engine;

import com.google.common.primitives.Ints;
import io.tidemark.api.GroupId;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.protocol.DamagedFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** The file of a Raft snapshot that holds a {@link GroupSnapshot}, followed by its CRC32C. */
final class RaftSnapshotFile {
  private static final int FORMAT_VERSION = 1;
  private static final String FILE_NAME = "state.pb";

  private RaftSnapshotFile() {}

  /** Returns the state of an empty group. */
  static GroupSnapshot.Builder createSnapshot(GroupId group) {
    return GroupSnapshot.newBuilder().setFormatVersion(FORMAT_VERSION).setGroup(group.value());
  }

  static void writeSnapshot(Path directory, GroupSnapshot snapshot) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    try (var output = new CheckedOutputStream(Files.newOutputStream(file), new CRC32C())) {
      snapshot.writeTo(output);
      output.write(Ints.toByteArray((int) output.getChecksum().getValue()));
    }
  }

  static GroupSnapshot readSnapshot(Path directory, GroupId group) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    byte[] contents = Files.readAllBytes(file);
    int length = contents.length - Integer.BYTES;
    var checksum = new CRC32C();
    checksum.update(contents, 0, Math.max(length, 0));
    if (length < 0 || ByteBuffer.wrap(contents).getInt(length) != (int) checksum.getValue()) {
      throw new DamagedFileException(file + " does not match its checksum");
    }
    GroupSnapshot snapshot = GroupSnapshot.parser().parseFrom(contents, 0, length);
    if (snapshot.getFormatVersion() != FORMAT_VERSION || snapshot.getGroup() != group.value()) {
      throw new IOException(
          "%s has format_version=%d and group=%d; expected %d and %s"
              .formatted(
                  file, snapshot.getFormatVersion(), snapshot.getGroup(), FORMAT_VERSION, group));
    }
    return snapshot;
  }
}
