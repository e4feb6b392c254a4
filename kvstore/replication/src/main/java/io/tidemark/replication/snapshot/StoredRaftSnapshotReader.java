package io.tidemark.replication.snapshot;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RetryAgainException;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.io.LocalDirReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.util.ByteBufferCollector;
import com.google.protobuf.Message;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Holds a reference to a snapshot while it is loaded, or sent to a follower. Thread-safe. */
final class StoredRaftSnapshotReader extends SnapshotReader {
  private final RaftSnapshotContext context;
  private final StoredRaftSnapshot snapshot;
  private long fileReaderId;
  private boolean isClosed;

  /** Takes over one reference to {@code snapshot}. */
  StoredRaftSnapshotReader(RaftSnapshotContext context, StoredRaftSnapshot snapshot) {
    this.context = context;
    this.snapshot = snapshot;
  }

  @Override
  public SnapshotMeta load() {
    return snapshot.getListing().getMeta();
  }

  @Override
  public String getPath() {
    return snapshot.getDirectory().toString();
  }

  @Override
  public Set<String> listFiles() {
    return snapshot.getFiles().keySet();
  }

  @Override
  public @Nullable Message getFileMeta(String fileName) {
    LocalSnapshotPbMeta.File file = snapshot.getFiles().get(fileName);
    return file == null ? null : file.getMeta();
  }

  @Override
  public synchronized String generateURIForCopy() {
    if (fileReaderId == 0) {
      fileReaderId = FileService.getInstance().addReader(new CheckingFileReader());
    }
    return REMOTE_SNAPSHOT_URI_SCHEME + context.localAddress() + "/" + fileReaderId;
  }

  @Override
  public boolean init(Void options) {
    return true;
  }

  @Override
  public void shutdown() {
    close();
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      FileService.getInstance().removeReader(fileReaderId);
      snapshot.releaseSnapshot();
    }
  }

  /** Returns false once the reader is closed, because the snapshot may then be deleted. */
  private synchronized boolean tryRetainSnapshot() {
    if (!isClosed) {
      var _ = snapshot.retainSnapshot();
    }
    return !isClosed;
  }

  /** Checks each file before it sends the first byte, so a damaged sender learns of its damage. */
  private final class CheckingFileReader extends LocalDirReader {
    CheckingFileReader() {
      super(snapshot.getDirectory().toString());
    }

    @Override
    public int readFile(ByteBufferCollector buffer, String name, long offset, long maxCount)
        throws IOException, RetryAgainException {
      if (name.equals(JRAFT_SNAPSHOT_META_FILE)) {
        byte[] listing = snapshot.getListing().toByteArray();
        buffer.setBuffer(ByteBuffer.wrap(listing).position(listing.length));
        return EOF;
      }
      LocalSnapshotPbMeta.File file = snapshot.getFiles().get(name);
      if (file == null || !tryRetainSnapshot()) {
        throw new FileNotFoundException("%s does not offer the file %s".formatted(getPath(), name));
      }
      try {
        if (offset == 0) {
          context.verifyStoredFile(snapshot, file);
        }
        return super.readFile(buffer, name, offset, maxCount);
      } finally {
        snapshot.releaseSnapshot();
      }
    }
  }
}
