package io.tidemark.replication.staging;

import com.google.common.io.ByteStreams;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.FileTransferGrpc;
import io.tidemark.api.proto.ReadChunkRequest;
import io.tidemark.runtime.rpc.RpcErrors;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The method ReadChunk. Its response goes from the file to the transport's buffers, and from those
 * to the recipient's file. A protobuf message would allocate and copy every chunk three more times.
 */
final class Chunks {
  /** Each call costs as much CPU time as copying about a megabyte, until its code is compiled. */
  private static final int MAX_CHUNK_BYTES = 4 << 20;

  /** Enough for a chunk at 300 kbit/s. */
  private static final Duration CHUNK_TIMEOUT = Duration.ofMinutes(2);

  /** For the server, which parses no response. */
  static final MethodDescriptor<ReadChunkRequest, InputStream> METHOD = createMethod(_ -> {});

  private Chunks() {}

  /** Passes the response to {@code consumer}. A blocking call parses it on the calling thread. */
  static void readChunk(
      Channel channel, ReadChunkRequest request, StagingArea.ChunkConsumer consumer)
      throws IOException {
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(CHUNK_TIMEOUT);
    var consumerFailure = new AtomicReference<@Nullable IOException>();
    var method =
        createMethod(
            chunk -> {
              try {
                consumer.consumeChunk(chunk);
              } catch (IOException e) {
                consumerFailure.set(e);
              }
            });
    try {
      RpcErrors.call(() -> ClientCalls.blockingUnaryCall(channel, method, options, request));
    } catch (TidemarkException e) {
      if (consumerFailure.get() == null) {
        throw e;
      }
    }
    IOException failure = consumerFailure.get();
    if (failure != null) {
      throw failure;
    }
  }

  /** Returns the response with the chunk of {@code file} at {@code offset}. */
  static InputStream openChunk(Path file, long offset) throws IOException {
    var input = new FileInputStream(file.toFile());
    try {
      long remainingBytes = input.getChannel().position(offset).size() - offset;
      if (remainingBytes <= 0) {
        throw new EOFException("the file ends before offset " + offset);
      }
      return new FileChunk(input, (int) Math.min(remainingBytes, MAX_CHUNK_BYTES));
    } catch (IOException | RuntimeException e) {
      input.close();
      throw e;
    }
  }

  private static MethodDescriptor<ReadChunkRequest, InputStream> createMethod(
      Consumer<InputStream> consumer) {
    var marshaller =
        new MethodDescriptor.Marshaller<InputStream>() {
          @Override
          public InputStream stream(InputStream chunk) {
            return chunk;
          }

          @Override
          public InputStream parse(InputStream stream) {
            consumer.accept(stream);
            return InputStream.nullInputStream();
          }
        };
    return MethodDescriptor.newBuilder(
            ProtoUtils.marshaller(ReadChunkRequest.getDefaultInstance()), marshaller)
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName(
            MethodDescriptor.generateFullMethodName(FileTransferGrpc.SERVICE_NAME, "ReadChunk"))
        .build();
  }

  /** With these interfaces, gRPC allocates one buffer of the right size for the chunk. */
  private static final class FileChunk extends FilterInputStream implements KnownLength, Drainable {
    private int remainingBytes;

    FileChunk(InputStream input, int length) {
      super(ByteStreams.limit(input, length));
      remainingBytes = length;
    }

    @Override
    public int available() {
      return remainingBytes;
    }

    @Override
    public int drainTo(OutputStream output) throws IOException {
      int length = remainingBytes;
      byte[] buffer = new byte[StagingArea.BUFFER_BYTES];
      for (int count = read(buffer); count > 0; count = read(buffer)) {
        output.write(buffer, 0, count);
        remainingBytes -= count;
      }
      return length - remainingBytes;
    }
  }
}
