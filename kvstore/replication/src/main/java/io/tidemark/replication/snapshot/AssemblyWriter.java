package io.tidemark.replication.snapshot;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Saves a snapshot. It consists of whatever files are in {@link #getPath} when it is closed. */
final class AssemblyWriter extends SnapshotWriter {
  private final RaftSnapshotDirectory directory;
  private final Path path;
  private @Nullable SnapshotMeta position;

  AssemblyWriter(RaftSnapshotDirectory directory) throws IOException {
    this.directory = directory;
    path = directory.startAssembly();
  }

  @Override
  public String getPath() {
    return path.toString();
  }

  @Override
  public boolean saveMeta(SnapshotMeta meta) {
    position = meta;
    return true;
  }

  @Override
  public void close() throws IOException {
    if (isOk() && position != null) {
      directory.commitAssembly(position);
    } else {
      directory.discardAssembly();
    }
  }

  @Override
  public void close(boolean keepDataOnError) throws IOException {
    close();
  }

  @Override
  public boolean init(Void options) {
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public boolean addFile(String fileName, Message fileMeta) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean removeFile(String fileName) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Set<String> listFiles() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Message getFileMeta(String fileName) {
    throw new UnsupportedOperationException();
  }
}
