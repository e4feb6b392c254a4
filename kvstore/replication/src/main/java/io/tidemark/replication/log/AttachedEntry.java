package io.tidemark.replication.log;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A stored entry that reads its attachment only when its data is used. SOFAJRaft gets a whole entry
 * to look up a term, for every message that it sends or receives. Thread-safe.
 */
final class AttachedEntry extends LogEntry {
  private final AttachmentFiles attachments;
  private final byte[] payload;
  private @Nullable ByteBuffer loadedData;

  AttachedEntry(LogId id, byte[] payload, AttachmentFiles attachments) {
    super(EntryType.ENTRY_TYPE_DATA);
    setId(id);
    this.payload = payload;
    this.attachments = attachments;
  }

  /** Reads the attachment now, and returns whether it is intact. */
  synchronized boolean tryLoadData() throws IOException {
    loadedData = attachments.restoreAttachment(getId(), payload).orElse(null);
    return loadedData != null;
  }

  @Override
  public synchronized ByteBuffer getData() {
    if (loadedData == null) {
      loadedData = attachments.restoreAttachmentOrFail(getId(), payload);
    }
    return loadedData;
  }

  @Override
  public ByteBuffer sliceData() {
    return getData().slice();
  }

  @Override
  public ByteBuffer getReadOnlyData() {
    return getData().asReadOnlyBuffer();
  }
}
