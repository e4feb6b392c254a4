package io.tidemark.testkit.recording;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.runtime.text.Json;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.history.TransactionRecord;
import io.tidemark.testkit.storage.StorageRequest;
import io.tidemark.testkit.storage.StorageWrite;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.databind.SequenceWriter;

/** Writes a {@link Recording}, which is complete after {@link #close}. Thread-safe. */
public final class Recorder implements Closeable {
  private static final Pattern DELETED_KEY = Pattern.compile("<Key>([^<]+)</Key>");

  private final Recording recording;
  private final Path storageRoot;
  private final HistoryWriter history;
  private final SequenceWriter storageLog;
  private final SequenceWriter lifecycleLog;
  private final SequenceWriter tenantLog;
  private int bodyCount;
  private boolean closed;

  public Recorder(Recording recording, String storageUrl) throws IOException {
    Files.createDirectories(recording.getBodyDirectory());
    URI url = URI.create(storageUrl);
    this.recording = recording;
    this.storageRoot = Path.of(url.getAuthority(), url.getPath());
    this.history = new HistoryWriter(recording.getHistoryFile());
    var lineWriter = Json.MAPPER.writer().withRootValueSeparator("\n");
    this.storageLog = lineWriter.writeValues(recording.getStorageLog());
    this.lifecycleLog = lineWriter.writeValues(recording.getLifecycleLog());
    this.tenantLog = lineWriter.writeValues(recording.getTenantLog());
  }

  public void recordTransaction(TransactionRecord transaction) {
    history.appendRecord(transaction);
  }

  public synchronized void recordLifecycleEvent(LifecycleEvent event) {
    lifecycleLog.write(event);
  }

  public synchronized void recordTenantEvent(TenantEvent event) {
    tenantLog.write(event);
  }

  /** Records {@code write}, unless the recording has ended. */
  public synchronized void recordStorageWrite(StorageWrite write) {
    if (closed) {
      return;
    }
    StorageRequest request = write.request();
    String bodyFile = request.isPut() ? saveBody(request.body()) : null;
    for (Path object : listWrittenObjects(request)) {
      storageLog.write(
          new StorageEvent(
              request.source(),
              storageRoot.relativize(object).toString(),
              bodyFile,
              write.status(),
              write.forwardedNanos(),
              write.answeredNanos()));
    }
  }

  private String saveBody(byte[] body) {
    String bodyFile = Integer.toString(bodyCount++);
    try {
      Files.write(recording.getBodyDirectory().resolve(bodyFile), body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bodyFile;
  }

  private static List<Path> listWrittenObjects(StorageRequest request) {
    Path target = Path.of(request.getObjectName());
    if (!request.method().equals("POST")) {
      return List.of(target);
    }
    // A batch delete addresses the bucket and lists its keys in the body.
    return DELETED_KEY
        .matcher(new String(request.body(), UTF_8))
        .results()
        .map(match -> target.resolve(match.group(1)))
        .toList();
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    storageLog.close();
    lifecycleLog.close();
    tenantLog.close();
    history.close();
  }
}
