package io.tidemark.archive.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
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
  private static final int LEVEL = 1;
  private static final Deque<ZstdCompressCtx> IDLE_COMPRESSORS = new ConcurrentLinkedDeque<>();
  private static final Deque<ZstdDecompressCtx> IDLE_DECOMPRESSORS = new ConcurrentLinkedDeque<>();

  private BlockCompression() {}

  /** Returns one frame with the first {@code length} bytes of {@code content}. */
  public static byte[] compressBlock(byte[] content, int length) {
    byte[] frame = new byte[Math.toIntExact(Zstd.compressBound(length))];
    int frameLength =
        useContext(
            IDLE_COMPRESSORS,
            () -> new ZstdCompressCtx().setLevel(LEVEL),
            context -> context.compressByteArray(frame, 0, frame.length, content, 0, length));
    return Arrays.copyOf(frame, frameLength);
  }

  /** Returns the content of {@code frame}, or throws {@link ZstdException}. */
  public static byte[] decompressBlock(byte[] frame) {
    int length = Math.toIntExact(Zstd.getFrameContentSize(frame));
    return useContext(
        IDLE_DECOMPRESSORS, ZstdDecompressCtx::new, context -> context.decompress(frame, length));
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
