package io.tidemark.testkit.history;

import static java.nio.file.StandardOpenOption.CREATE_NEW;

import io.tidemark.api.InvalidInputException;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Writes a history file, which is complete only after {@link #close}. Thread-safe. */
public final class HistoryWriter implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;

  private final OutputStream output;

  /** Creates {@code path}, which must not exist. */
  public HistoryWriter(Path path) throws IOException {
    try {
      output = new BufferedOutputStream(Files.newOutputStream(path, CREATE_NEW), BUFFER_BYTES);
    } catch (FileAlreadyExistsException e) {
      throw new InvalidInputException("history file already exists: " + path, e);
    } catch (NoSuchFileException e) {
      throw new InvalidInputException(
          "the directory of the history file does not exist: " + path, e);
    }
    HistoryCodec.HEADER.writeTo(output);
  }

  public void appendRecord(TransactionRecord record) {
    var message = HistoryCodec.encodeRecord(record);
    try {
      synchronized (this) {
        message.writeDelimitedTo(output);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }
}
