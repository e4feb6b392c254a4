package io.tidemark.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;

/** The process's standard output, which also accepts text that is already encoded. */
public final class StandardOutput extends PrintWriter {
  private final OutputStream stream;

  public StandardOutput() {
    // System.out would hide write errors, such as a full disk, from checkError().
    this(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16));
  }

  StandardOutput(OutputStream stream) {
    super(stream, /* autoFlush= */ false, UTF_8);
    this.stream = stream;
  }

  /** Writes the first {@code length} bytes of {@code text} after all earlier output. */
  void writeUtf8(byte[] text, int length) {
    synchronized (lock) {
      flush();
      try {
        stream.write(text, 0, length);
      } catch (IOException _) {
        setError();
      }
    }
  }
}
