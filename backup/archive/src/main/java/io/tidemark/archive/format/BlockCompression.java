package io.tidemark.archive.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.TidemarkException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * zstd with reused contexts, because creating one costs about as much as decompressing a block.
 * There are as many contexts as calls have run at once. Thread-safe.
 */
public final class BlockCompression {
  /** Reads the first {@code size} bytes of {@code data}, which is overwritten after the call. */
  @FunctionalInterface
  interface ContentReader<R> {
    R readContent(byte[] data, int size);
  }

  private static final int LEVEL = 1;
  private static final Deque<ZstdCompressCtx> IDLE_COMPRESSORS = new ConcurrentLinkedDeque<>();
  private static final Deque<ZstdDecompressCtx> IDLE_DECOMPRESSORS = new ConcurrentLinkedDeque<>();

  private static final int REUSED_BUFFER_BYTES = 256 << 10;
  private static final Deque<byte[]> IDLE_BUFFERS = new ConcurrentLinkedDeque<>();

  /** Unlike the initializer of zstd's classes, it reports each failure with its cause. */
  private static final Supplier<Boolean> LIBRARY = Suppliers.memoize(BlockCompression::loadLibrary);

  private BlockCompression() {}

  private static boolean loadLibrary() {
    try {
      Native.load();
      return true;
    } catch (UnsatisfiedLinkError | ExceptionInInitializerError e) {
      throw new TidemarkException(
          ("cannot load the zstd library from the temporary directory %s, which may be mounted"
                  + " noexec (%s); run 'tidemark --version' once as the owner of the installation,"
                  + " which extracts the library there, or set java.io.tmpdir to another directory")
              .formatted(
                  System.getProperty("java.io.tmpdir"),
                  String.valueOf(e.getMessage()).lines().findFirst().orElse("")),
          e);
    }
  }

  /** Returns one frame with the first {@code length} bytes of {@code content}. */
  public static byte[] compressBlock(byte[] content, int length) {
    var _ = LIBRARY.get();
    byte[] frame = new byte[Math.toIntExact(Zstd.compressBound(length))];
    int frameLength =
        useContext(
            IDLE_COMPRESSORS,
            () -> new ZstdCompressCtx().setLevel(LEVEL),
            context -> context.compressByteArray(frame, 0, frame.length, content, 0, length));
    return Arrays.copyOf(frame, frameLength);
  }

  /** Returns the content of {@code frame}, a heap buffer, or throws {@link ZstdException}. */
  public static byte[] decompressBlock(ByteBuffer frame) {
    byte[] content = new byte[Math.toIntExact(getContentLength(frame))];
    decompressInto(frame, content, content.length);
    return content;
  }

  /** Applies {@code reader} to the content of {@code frame}, usually without allocating it. */
  static <R> R decompressBlock(ByteBuffer frame, ContentReader<R> reader) {
    int length = Math.toIntExact(getContentLength(frame));
    if (length > REUSED_BUFFER_BYTES) {
      byte[] content = decompressBlock(frame);
      return reader.readContent(content, content.length);
    }
    return useContext(
        IDLE_BUFFERS,
        () -> new byte[REUSED_BUFFER_BYTES],
        buffer -> reader.readContent(buffer, decompressInto(frame, buffer, length)));
  }

  /** Returns the length of the content, which zstd checks against the declared one. */
  @CanIgnoreReturnValue
  private static int decompressInto(ByteBuffer frame, byte[] target, int length) {
    int offset = frame.arrayOffset() + frame.position();
    return useContext(
        IDLE_DECOMPRESSORS,
        ZstdDecompressCtx::new,
        context ->
            context.decompressByteArray(
                target, 0, length, frame.array(), offset, frame.remaining()));
  }

  /** Returns the content length that {@code frame} declares, or a negative number. */
  static long getContentLength(ByteBuffer frame) {
    var _ = LIBRARY.get();
    int offset = frame.arrayOffset() + frame.position();
    return Zstd.getFrameContentSize(frame.array(), offset, frame.remaining());
  }

  private static <C, R> R useContext(
      Deque<C> idleContexts, Supplier<C> factory, Function<C, R> call) {
    C context = Objects.requireNonNullElseGet(idleContexts.poll(), factory);
    try {
      return call.apply(context);
    } finally {
      idleContexts.push(context); // Every call resets it, also after a failure.
    }
  }
}
